package io.tidemark.mysql.testing;

import java.util.Map;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/**
 * Injects one server without fsync into all tests of a run that change no global setting. JUnit
 * closes it at the end of the run.
 */
public final class SharedMysqlServer extends TypeBasedParameterResolver<TestMysqlServer> {
  @Override
  public TestMysqlServer resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .getOrComputeIfAbsent(SharedMysqlServer.class, key -> startServer(), TestMysqlServer.class);
  }

  private static TestMysqlServer startServer() {
    try {
      return TestMysqlServer.start(
          Map.of("sync_binlog", "0", "innodb_flush_log_at_trx_commit", "0"));
    } catch (Exception e) {
      throw new ParameterResolutionException("MySQL did not start", e);
    }
  }
}
