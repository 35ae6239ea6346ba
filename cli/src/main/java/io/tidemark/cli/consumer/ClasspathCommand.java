package io.tidemark.cli.consumer;

import io.tidemark.cli.support.BaseCommand;
import picocli.CommandLine.Command;

/** The {@code classpath} command. Not thread-safe. */
@Command(
    name = "classpath",
    description =
        "Print a class path with the Java client, to run a consumer from one source file.")
public final class ClasspathCommand extends BaseCommand {
  @Override
  protected void run() {
    printResult(System.getProperty("java.class.path"));
  }
}
