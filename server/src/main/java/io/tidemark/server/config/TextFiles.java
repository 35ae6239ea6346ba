package io.tidemark.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads the text files that users edit. Thread-safe. */
public final class TextFiles {
  private TextFiles() {}

  /** Returns the text of {@code file} without a byte order mark. Each exception names the file. */
  public static String readText(Path file) throws IOException {
    InputStream input = Files.newInputStream(file);
    try (input) {
      StringWriter text = new StringWriter();
      new UnicodeReader(input).transferTo(text);
      return text.toString();
    } catch (CharacterCodingException e) {
      throw new IOException(file + ": contains an undecodable byte; save the file as UTF-8", e);
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
