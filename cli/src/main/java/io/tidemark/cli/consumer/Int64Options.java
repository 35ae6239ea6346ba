package io.tidemark.cli.consumer;

import io.tidemark.protocol.json.Int64Format;
import picocli.CommandLine.Option;

/** The options that select an {@link Int64Format}, as an exclusive group. Not thread-safe. */
final class Int64Options {
  @Option(
      names = "--int64-as-string",
      description = "Print all 64-bit integers as strings. Default: those from 2^53.")
  private boolean isString;

  @Option(names = "--int64-as-number", description = "Print all 64-bit integers as numbers.")
  private boolean isNumber;

  Int64Format getFormat() {
    return isString ? Int64Format.STRING : isNumber ? Int64Format.NUMBER : Int64Format.AUTO;
  }
}
