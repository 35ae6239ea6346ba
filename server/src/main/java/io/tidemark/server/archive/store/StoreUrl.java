package io.tidemark.server.archive.store;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parsed location of an {@link ObjectStore}. It holds no secret. Immutable. */
public sealed interface StoreUrl {
  /** Opens the store, without a request. S3's key is read from {@code credentialsDirectory}. */
  ObjectStore openStore(Path credentialsDirectory);

  /** A {@code file://} URL. */
  record Directory(Path path) implements StoreUrl {
    @Override
    public ObjectStore openStore(Path credentialsDirectory) {
      return new DirectoryStore(path, false);
    }
  }

  /**
   * An {@code s3://} URL.
   *
   * @param prefix empty, or ending with a slash
   */
  record Bucket(String name, String prefix, String endpoint, String region) implements StoreUrl {
    @Override
    public ObjectStore openStore(Path credentialsDirectory) {
      return new S3Store(
          this, new S3Credentials(credentialsDirectory, System.getenv()), S3Store.DEFAULT_TIMEOUT);
    }
  }

  /**
   * Parses {@code file:///PATH} or {@code s3://BUCKET/PREFIX?region=REGION&endpoint=URL}.
   *
   * @param environment supplies the AWS variables for an omitted region or endpoint
   * @throws IllegalArgumentException with the cause, and without {@code text}
   */
  static StoreUrl parse(String text, Map<String, String> environment) {
    if (text.startsWith("file:///")) {
      // URI.getPath would reject a space, and drop what follows '#' or '?'.
      String path = text.substring("file://".length()).replace("+", "%2B");
      return new Directory(Path.of(URLDecoder.decode(path, StandardCharsets.UTF_8)));
    }
    Matcher url =
        Pattern.compile("s3://([a-z0-9][a-z0-9.-]{2,62})((?:/\\w[\\w.=-]*)*)/?(?:\\?(.*))?")
            .matcher(text);
    if (!url.matches()) {
      throw new IllegalArgumentException(
          "the URL must be file:///ABSOLUTE_PATH, or s3://BUCKET/PREFIX with letters, digits and the characters _ . = - in each segment");
    }
    Map<String, String> parameters = parseQuery(url.group(3));
    String region =
        parameters.getOrDefault("region", environment.getOrDefault("AWS_REGION", "us-east-1"));
    String endpoint =
        parameters.getOrDefault(
            "endpoint",
            environment.getOrDefault(
                "AWS_ENDPOINT_URL", "https://s3." + region + ".amazonaws.com"));
    if (!region.matches("[\\w-]+")) {
      throw new IllegalArgumentException("the region must have only letters, digits and hyphens");
    }
    if (!endpoint.matches("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:[0-9]{1,5})?/?")) {
      throw new IllegalArgumentException("the endpoint must be http[s]://HOST[:PORT]");
    }
    return new Bucket(
        url.group(1),
        url.group(2).isEmpty() ? "" : url.group(2).substring(1) + "/",
        // A request's Host header omits the default port, and its signature must too.
        endpoint.replaceFirst("/$", "").replaceFirst("^(https:.*):443$|^(http:.*):80$", "$1$2"),
        region);
  }

  private static Map<String, String> parseQuery(@Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (parts.length < 2 || !List.of("region", "endpoint").contains(parts[0])) {
        throw new IllegalArgumentException(
            "the URL's only parameters are region and endpoint; the key belongs in "
                + S3Credentials.FILE_NAME);
      }
      parameters.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
    }
    return parameters;
  }
}
