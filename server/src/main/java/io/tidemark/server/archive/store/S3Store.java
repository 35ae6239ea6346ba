package io.tidemark.server.archive.store;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores objects in an S3 bucket, which it addresses by path. It contacts only the URL's endpoint,
 * and follows no redirect. A request holds at most {@value #PART_BYTES} bytes of a file.
 * Thread-safe.
 */
final class S3Store implements ObjectStore {
  /** The limit of one attempt, from its connection to the end of its response. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  static final int PART_BYTES = 16 << 20;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final int NOT_FOUND = 404;

  private final StoreUrl.Bucket bucket;
  private final S3Credentials credentials;
  private final Duration timeout;
  private final HttpClient httpClient =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();

  S3Store(StoreUrl.Bucket bucket, S3Credentials credentials, Duration timeout) {
    this.bucket = bucket;
    this.credentials = credentials;
    this.timeout = timeout;
  }

  @Override
  public void uploadFile(String key, Path file) throws IOException {
    if (Files.size(file) <= PART_BYTES) {
      writeObject(key, Files.readAllBytes(file));
      return;
    }
    String uploadId =
        readXml(key, createRequest(HttpMethod.POST, key).query("uploads")).content("UploadId");
    try {
      Request completion =
          createRequest(HttpMethod.POST, key)
              .query("uploadId", uploadId)
              .requestBody(uploadParts(key, uploadId, file));
      // S3 can report a failed completion with the status 200.
      if (readXml(key, completion).name().equals("Error")) {
        throw new IOException("S3 did not complete the upload of " + describeKey(key));
      }
    } catch (IOException e) {
      try {
        sendRequest(key, createRequest(HttpMethod.DELETE, key).query("uploadId", uploadId));
      } catch (IOException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  @Override
  public void writeObject(String key, byte[] content) throws IOException {
    sendRequest(key, createRequest(HttpMethod.PUT, key).requestBody(content));
  }

  @Override
  public void downloadFile(String key, Path file) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      long sizeBytes = 1;
      for (long offset = 0; offset < sizeBytes; offset += PART_BYTES) {
        String range = "bytes=" + offset + "-" + (offset + PART_BYTES - 1);
        Response part = sendRequest(key, createRequest(HttpMethod.GET, key).header("Range", range));
        output.write(part.content());
        sizeBytes =
            part.firstHeader("Content-Range")
                .map(value -> Long.parseLong(value.substring(value.indexOf('/') + 1)))
                .orElse(0L);
      }
    }
  }

  @Override
  public byte @Nullable [] readObject(String key) throws IOException {
    try {
      return sendRequest(key, createRequest(HttpMethod.GET, key)).content();
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public List<String> listNames(String prefix, String startAfter) throws IOException {
    String fullPrefix = bucket.prefix() + prefix;
    List<String> names = new ArrayList<>();
    List<XmlElement> tokens = List.of();
    do {
      Request request =
          createClient()
              .path(bucket.name())
              .query("list-type", "2")
              .query("delimiter", "/")
              .query("prefix", fullPrefix);
      if (!tokens.isEmpty()) {
        request.query("continuation-token", tokens.get(0).content());
      } else if (!startAfter.isEmpty()) {
        request.query("start-after", fullPrefix + startAfter);
      }
      XmlElement page = readXml(prefix, request);
      page.childrenWithName("Contents")
          .forEach(object -> names.add(object.content("Key").substring(fullPrefix.length())));
      tokens = page.childrenWithName("NextContinuationToken");
    } while (!tokens.isEmpty() && !tokens.get(0).content().isEmpty());
    return names;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    sendRequest(key, createRequest(HttpMethod.DELETE, key));
  }

  @Override
  public String describeKey(String key) {
    return "s3://" + bucket.name() + "/" + bucket.prefix() + key;
  }

  /** Returns the body of the request that completes the upload. */
  private String uploadParts(String key, String uploadId, Path file) throws IOException {
    var parts = new StringBuilder("<CompleteMultipartUpload>");
    try (InputStream input = Files.newInputStream(file)) {
      for (int number = 1; (number - 1L) * PART_BYTES < Files.size(file); number++) {
        Request request =
            createRequest(HttpMethod.PUT, key)
                .query("partNumber", Integer.toString(number))
                .query("uploadId", uploadId)
                .requestBody(input.readNBytes(PART_BYTES));
        String tag = sendRequest(key, request).firstHeader("ETag").orElse("");
        parts.append(
            "<Part><PartNumber>" + number + "</PartNumber><ETag>" + tag + "</ETag></Part>");
      }
    }
    return parts.append("</CompleteMultipartUpload>").toString();
  }

  private Request createRequest(HttpMethod method, String key) throws IOException {
    return createClient().path(bucket.name(), bucket.prefix() + key).method(method);
  }

  private Client createClient() throws IOException {
    return Client.s3()
        .region(bucket.region())
        .credentials(credentials.readKey())
        .baseUrlFactory((service, region) -> bucket.endpoint())
        .httpClient(
            (url, method, headers, body, connectTimeoutMs, readTimeoutMs) ->
                sendAttempt(url, method, headers, body))
        .retryStatusCodes(408, 429, 500, 502, 503, 504)
        .build();
  }

  private XmlElement readXml(String key, Request request) throws IOException {
    try {
      return XmlElement.parse(sendRequest(key, request).contentUtf8());
    } catch (XmlParseException e) {
      throw new IOException(bucket.endpoint() + " does not respond as an S3 server", e);
    }
  }

  private Response sendRequest(String key, Request request) throws IOException {
    Response response;
    try (ResponseInputStream body = request.responseInputStream()) {
      response = new Response(body.headers(), body.readAllBytes(), body.statusCode());
    } catch (MaxAttemptsExceededException e) {
      throw new IOException(
          "cannot reach %s at %s: %s".formatted(describeKey(key), bucket.endpoint(), e.getCause()),
          e);
    }
    if (response.isOk()) {
      return response;
    }
    Matcher code = Pattern.compile("<Code>(\\w+)</Code>").matcher(response.contentUtf8());
    String errorCode = code.find() ? code.group(1) : "";
    throw response.statusCode() == NOT_FOUND && errorCode.equals("NoSuchKey")
        ? new NoSuchFileException(describeKey(key))
        : new IOException(
            "%s refused the request for %s: HTTP %d %s"
                .formatted(bucket.endpoint(), describeKey(key), response.statusCode(), errorCode));
  }

  /** The library's own transport has no timeout for a stalled upload or a trickling response. */
  private ResponseInputStream sendAttempt(
      URL url, String method, Map<String, String> headers, byte @Nullable [] body)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url.toString()))
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(
        (name, value) -> {
          if (!name.equalsIgnoreCase("Host") && !name.equalsIgnoreCase("Content-Length")) {
            request.header(name, value);
          }
        });
    CompletableFuture<HttpResponse<byte[]>> future =
        httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      var content = new ByteArrayInputStream(response.body());
      return new ResponseInputStream(
          content, response.statusCode(), response.headers().map(), content);
    } catch (TimeoutException e) {
      throw new IOException("no complete response within " + timeout.toMillis() + " ms", e);
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the request was interrupted", e);
    } finally {
      future.cancel(true);
    }
  }
}
