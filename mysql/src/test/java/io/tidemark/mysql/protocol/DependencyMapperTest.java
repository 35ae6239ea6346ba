package io.tidemark.mysql.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.gtid.Gtid;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DependencyMapperTest {
  private final DependencyMapper mapper = new DependencyMapper();

  @Test
  void keepsParallelismWithinABinlogFile() {
    assertThat(mapDependency(101, 7, 2)).isEqualTo(100);
    assertThat(mapDependency(102, 8, 2)).isEqualTo(100);
    assertThat(mapDependency(103, 9, 7)).isEqualTo(101);
  }

  @Test
  void dependsOnEverythingBeforeANewFileOrAGap() {
    mapDependency(101, 7, 0);
    assertThat(mapDependency(102, 1, 0)).isEqualTo(101);
    assertThat(mapDependency(103, 2, 0)).isEqualTo(101);
    assertThat(mapDependency(104, 9, 2)).isEqualTo(103);
    assertThat(mapDependency(106, 10, 0)).isEqualTo(105);
  }

  @Test
  void dependsOnABarrier() {
    mapDependency(101, 1, 0);
    mapper.setBarrier(101);
    assertThat(mapDependency(102, 2, 0)).isEqualTo(101);
  }

  @Test
  void dependsOnThePreviousTransactionOnlyWhileSerial() {
    mapDependency(101, 1, 0);
    mapper.setSerial(true);
    assertThat(mapDependency(102, 2, 0)).isEqualTo(101);
    mapper.setSerial(false);
    assertThat(mapDependency(103, 3, 1)).isEqualTo(101);
    assertThat(mapDependency(104, 4, 0)).isEqualTo(100);
  }

  private long mapDependency(long position, long sequenceNumber, long lastCommitted) {
    Gtid gtid = new Gtid(new UUID(1, 1), position);
    return mapper.mapLastCommitted(new GtidEvent(gtid, lastCommitted, sequenceNumber, 0), position);
  }
}
