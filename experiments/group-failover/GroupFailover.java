import io.tidemark.client.*;
import io.tidemark.protocol.*;
import java.nio.file.Path;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Runs 300 groups of 10 members on 10 clients beside one writer. Real members have threads, so those
 * of all but {@code realGroupCount} groups only send heartbeats. Every 5 s it prints the real
 * groups' longest times without an event, and how often their shard changed its owner.
 */
public class GroupFailover {
  static final int GROUP_COUNT = Integer.getInteger("realGroupCount", 15);
  static final int IDLE_GROUP_COUNT = 300 - GROUP_COUNT;
  static final int MEMBER_COUNT = 10;

  public static void main(String[] arguments) throws Exception {
    ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
    var primary = JdbcClient.connect(config).getPrimaryDataSource(0);
    try (Connection connection = primary.getConnection()) {
      connection.createStatement().execute("CREATE DATABASE IF NOT EXISTS failover");
      connection
          .createStatement()
          .execute("CREATE TABLE IF NOT EXISTS failover.ticks (id SERIAL, PRIMARY KEY (id))");
    }
    var lastEventMs = new AtomicLongArray(GROUP_COUNT);
    var maxGapMs = new AtomicLongArray(GROUP_COUNT);
    var owners = new AtomicIntegerArray(GROUP_COUNT);
    var ownerChangeCount = new AtomicInteger();
    List<TidemarkClient> clients = new ArrayList<>();
    while (clients.size() < MEMBER_COUNT) {
      clients.add(TidemarkClient.connect(config));
    }
    for (int index = 0; index < GROUP_COUNT * MEMBER_COUNT; index++) {
      int group = index / MEMBER_COUNT;
      int member = index % MEMBER_COUNT;
      clients
          .get(index % clients.size())
          .joinGroupWithBatches(
              GroupOptions.of("group-" + group),
              SubscriptionRequest.builder().table("failover.ticks").build(),
              events -> {
                long nowMs = System.currentTimeMillis();
                long previousMs = lastEventMs.getAndSet(group, nowMs);
                maxGapMs.accumulateAndGet(group, previousMs == 0 ? 0 : nowMs - previousMs, Math::max);
                if (owners.getAndSet(group, member) != member) {
                  ownerChangeCount.incrementAndGet();
                }
              });
    }
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    for (int index = 0; index < IDLE_GROUP_COUNT * MEMBER_COUNT; index++) {
      TidemarkClient client = clients.get(index % clients.size());
      var request = GroupRequest.heartbeat(0, "idle-" + index / MEMBER_COUNT, "member-" + index);
      var isInFlight = new AtomicBoolean();
      Runnable heartbeat =
          () -> {
            if (!isInFlight.getAndSet(true)) {
              client
                  .sendGroupRequest(request, java.time.Duration.ofSeconds(2))
                  .whenComplete((statuses, error) -> isInFlight.set(false));
            }
          };
      timer.scheduleAtFixedRate(heartbeat, index * 7 % 750, 750, TimeUnit.MILLISECONDS);
    }
    Executors.newSingleThreadExecutor()
        .submit(
            () -> {
              while (true) {
                try (Connection connection = primary.getConnection()) {
                  while (true) {
                    connection.createStatement().execute("INSERT INTO failover.ticks VALUES ()");
                    Thread.sleep(100);
                  }
                } catch (SQLException e) {
                  System.out.println("The writer reconnects");
                }
              }
            });
    for (int second = 5; second <= Integer.parseInt(arguments[1]); second += 5) {
      Thread.sleep(5000);
      long[] gapsMs = new long[GROUP_COUNT];
      long nowMs = System.currentTimeMillis();
      Arrays.setAll(
          gapsMs, group -> Math.max(maxGapMs.getAndSet(group, 0), nowMs - lastEventMs.get(group)));
      Arrays.sort(gapsMs);
      System.out.printf(
          "%d s: median gap %d ms, longest %d ms, %d owner changes%n",
          second, gapsMs[GROUP_COUNT / 2], gapsMs[GROUP_COUNT - 1], ownerChangeCount.getAndSet(0));
    }
    System.exit(0);
  }
}
