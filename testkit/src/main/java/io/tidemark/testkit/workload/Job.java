package io.tidemark.testkit.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Background work of the mixed workload, as steps at a fixed interval. */
public enum Job {
  /** Updates 20,000 rows a second for 2 s of every 10. */
  PERIODIC_BATCHES(Traffic.PERIODIC_BATCHES, BenchSchema.STOCK, 25) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      return step % 400 < 80
          ? CONTINUOUS_BATCHES.createStep(step, scheduledUs, rowCount)
          : List.of();
    }
  },

  /** Updates 20,000 rows a second, in transactions of 500. */
  CONTINUOUS_BATCHES(Traffic.CONTINUOUS_BATCHES, BenchSchema.STOCK, 25) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      long firstId = (long) step * BATCH_ROW_COUNT % rowCount + 1;
      return List.of(formatUpdate(scheduledUs, firstId, firstId + BATCH_ROW_COUNT - 1));
    }
  },

  /** Alternately updates a tenth of the rows and all rows in one transaction. */
  BULK_TRANSACTIONS(Traffic.BULK_TRANSACTIONS, BenchSchema.STOCK, 15_000) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      return List.of(formatUpdate(scheduledUs, 1, step % 2 == 0 ? rowCount / 10 : rowCount));
    }
  },

  /** Inserts a row of 1 to 3 MiB. */
  LARGE_ROWS(Traffic.LARGE_ROWS, BenchSchema.DOCUMENTS, 5000) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      return List.of(
          "INSERT INTO documents (id, scheduled_us, content) VALUES (%d, %d, '%s')"
              .formatted(step, scheduledUs, RandomText.generateText(step, (1 + step % 3) << 20)));
    }
  },

  /** Copies 10,000 rows a second into a table with another column, and then swaps the tables. */
  MIGRATION(Traffic.MIGRATION, BenchSchema.LEDGER, 100) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      int chunkCount = (rowCount + CHUNK_ROW_COUNT - 1) / CHUNK_ROW_COUNT;
      int chunk = step % chunkCount;
      String copy = BenchSchema.LEDGER_COPY_PREFIX + step / chunkCount;
      List<String> statements = new ArrayList<>();
      if (chunk == 0) {
        statements.add("CREATE TABLE %s LIKE ledger".formatted(copy));
        statements.add(
            "ALTER TABLE " + copy + (step / chunkCount % 2 == 0 ? " ADD tag INT" : " DROP tag"));
      }
      statements.add(
          ("INSERT INTO %s (id, scheduled_us, email, address, note)"
                  + " SELECT id, %d, email, address, note FROM ledger WHERE id > %d AND id <= %d")
              .formatted(
                  copy, scheduledUs, chunk * CHUNK_ROW_COUNT, (chunk + 1) * CHUNK_ROW_COUNT));
      if (chunk == chunkCount - 1) {
        statements.add("RENAME TABLE ledger TO old_ledger, %s TO ledger".formatted(copy));
        statements.add("DROP TABLE old_ledger");
      }
      return statements;
    }
  },

  /** Validates an expensive constraint once, so that a small table takes as long as a large one. */
  LONG_ALTER(Traffic.LONG_ALTER, BenchSchema.ARCHIVE, Integer.MAX_VALUE) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      return List.of("ALTER TABLE archive ADD CHECK (SHA2(REPEAT(note, 700), 512) <> '')");
    }
  },

  /** Runs each kind of DDL beside {@link BenchSchema#IDLE_TABLE_COUNT} tables. */
  FREQUENT_DDL(Traffic.FREQUENT_DDL, BenchSchema.MARKERS, 1000) {
    @Override
    public List<String> createStep(int step, long scheduledUs, int rowCount) {
      List<String> statements =
          List.of(
              "CREATE TABLE draft (id INT PRIMARY KEY, parent_id INT)",
              "ALTER TABLE draft ADD tag INT",
              "ALTER TABLE draft ADD FOREIGN KEY (parent_id) REFERENCES idle_1 (id)",
              "RENAME TABLE draft TO published",
              "TRUNCATE TABLE published",
              "DROP TABLE published",
              "CREATE DATABASE IF NOT EXISTS tidemark_bench_empty",
              "DROP DATABASE IF EXISTS tidemark_bench_empty");
      int index = step % (statements.size() - 1);
      return statements.subList(index, index == statements.size() - 2 ? index + 2 : index + 1);
    }
  };

  private static final int BATCH_ROW_COUNT = 500;
  private static final int CHUNK_ROW_COUNT = 1000;

  private final Traffic traffic;
  private final String table;
  private final long intervalMs;

  Job(Traffic traffic, String table, long intervalMs) {
    this.traffic = traffic;
    this.table = table;
    this.intervalMs = intervalMs;
  }

  /** Returns the jobs among {@code traffic}. */
  public static List<Job> selectJobs(Set<Traffic> traffic) {
    return List.of(values()).stream().filter(job -> traffic.contains(job.traffic)).toList();
  }

  /** Returns the statements of {@code step}, for a table that was loaded with {@code rowCount}. */
  public abstract List<String> createStep(int step, long scheduledUs, int rowCount);

  public long getIntervalUs() {
    return intervalMs * 1000;
  }

  String getTable() {
    return table;
  }

  private static String formatUpdate(long scheduledUs, long firstId, long lastId) {
    return "UPDATE stock SET version = version + 1, scheduled_us = %d WHERE id BETWEEN %d AND %d"
        .formatted(scheduledUs, firstId, lastId);
  }
}
