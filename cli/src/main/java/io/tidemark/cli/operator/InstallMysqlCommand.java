package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.mysql.control.MysqlLocator;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The {@code install-mysql} command. Not thread-safe. */
@Command(
    name = "install-mysql",
    description = "Install the recommended MySQL, and print its value for TIDEMARK_MYSQL_HOME.")
public final class InstallMysqlCommand extends BaseCommand {
  @Override
  protected void run() throws IOException {
    printResult(MysqlLocator.SYSTEM.installDefault().getHomeDirectory().toString());
  }
}
