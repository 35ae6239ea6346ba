package io.tidemark.it.routing;

import io.tidemark.it.injection.ProcessPauser;
import io.tidemark.it.routing.RoutedCluster.SlowableServer;
import java.time.Duration;

/** A way in which one replica or gateway is slow without failing. */
enum ServerFault {
  STOPPED_60_OF_100_MS,
  STOPPED_200_OF_400_MS,
  LAG_OF_100_MS,
  HALF_OF_THE_BANDWIDTH;

  /** Starts the fault on a server that sends {@code bytesPerSecond}; closing the result ends it. */
  AutoCloseable inject(SlowableServer server, long bytesPerSecond) {
    return switch (this) {
      case STOPPED_60_OF_100_MS -> new ProcessPauser(server.processes, () -> 60, () -> 40);
      case STOPPED_200_OF_400_MS -> new ProcessPauser(server.processes, () -> 200, () -> 200);
      case LAG_OF_100_MS -> {
        server.setLag(Duration.ofMillis(100));
        yield () -> server.setLag(Duration.ZERO);
      }
      case HALF_OF_THE_BANDWIDTH -> {
        server.link.setRate(Math.max(1, bytesPerSecond / 2));
        yield () -> server.link.setRate(Long.MAX_VALUE);
      }
    };
  }
}
