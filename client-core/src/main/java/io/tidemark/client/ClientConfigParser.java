package io.tidemark.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.CharConversionException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses {@code client.json} with Jackson's streaming API, because initializing its data binding
 * would double the time to a new process's first event. It ignores unknown fields, which a later
 * release can add, unless they resemble a known one. Not thread-safe.
 */
@SuppressWarnings("NullAway") // The records' constructors report the missing fields.
final class ClientConfigParser {
  /** Reads the value that starts at the current token. */
  private interface ValueParser<T> {
    T readValue() throws IOException;
  }

  private final JsonParser parser;

  private ClientConfigParser(JsonParser parser) {
    this.parser = parser;
  }

  static ClientConfig parseFile(Path file) throws IOException {
    try (JsonParser parser = new JsonFactory().createParser(Files.readAllBytes(file))) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      String problem;
      try {
        return new ClientConfigParser(parser).readDocument();
      } catch (IllegalArgumentException e) {
        problem = e.getMessage();
      } catch (JsonProcessingException e) {
        // Jackson's messages quote the input, which contains secrets.
        problem =
            "invalid JSON; check for a missing quote, an extra comma, a comment or a repeated field,"
                + " and save the file as UTF-8";
      }
      throw new IOException(file + ":" + parser.currentLocation().getLineNr() + ": " + problem);
    } catch (CharConversionException e) {
      throw new IOException(file + ": contains an undecodable byte; save the file as UTF-8", e);
    }
  }

  /** Parses the array of shards that a server has sent, or throws {@link IOException}. */
  static List<ClientConfig.Shard> parseShards(String json) throws IOException {
    return parseArray(json, parser -> parser::readShard);
  }

  /** Parses the array of gateways that a server has sent, or throws {@link IOException}. */
  static List<RegisteredGateway> parseGateways(String json) throws IOException {
    return parseArray(json, parser -> parser::readRegisteredGateway);
  }

  private static <T> List<T> parseArray(
      String json, Function<ClientConfigParser, ValueParser<T>> elementParser) throws IOException {
    try (JsonParser parser = new JsonFactory().createParser(json)) {
      parser.nextToken();
      var arrayParser = new ClientConfigParser(parser);
      return arrayParser.readObjects(elementParser.apply(arrayParser));
    }
  }

  private ClientConfig readDocument() throws IOException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw new IllegalArgumentException("expected a JSON object");
    }
    ClientConfig config = readConfig();
    if (parser.nextToken() != null) {
      throw new JsonParseException(parser, "content follows the JSON object");
    }
    return config;
  }

  private ClientConfig readConfig() throws IOException {
    String apiKey = null;
    String adminKey = null;
    ClientConfig.MysqlAccount mysql = null;
    String caCertificate = null;
    List<ClientConfig.Shard> shards = null;
    List<ClientConfig.Gateway> gateways = null;
    String zone = null;
    boolean fixedAddresses = false;
    boolean isDirect = false;
    while (moveToNextField()) {
      switch (parser.currentName()) {
        case "api_key" -> apiKey = readText();
        case "admin_key" -> adminKey = readText();
        case "mysql" -> mysql = readObject(this::readMysqlAccount);
        case "ca_certificate" -> caCertificate = readText();
        case "shards" -> shards = readObjects(this::readShard);
        case "gateways" -> gateways = readObjects(this::readGateway);
        case "zone" -> zone = readText();
        case "fixed_addresses" -> fixedAddresses = readBoolean();
        case "direct" -> isDirect = readBoolean();
        default ->
            skipUnknownField(
                "api_key",
                "admin_key",
                "mysql",
                "ca_certificate",
                "shards",
                "gateways",
                "zone",
                "fixed_addresses",
                "direct");
      }
    }
    return new ClientConfig(
        apiKey, adminKey, mysql, caCertificate, shards, gateways, zone, fixedAddresses, isDirect);
  }

  private ClientConfig.MysqlAccount readMysqlAccount() throws IOException {
    String user = null;
    String password = null;
    while (moveToNextField()) {
      switch (parser.currentName()) {
        case "user" -> user = readText();
        case "password" -> password = readText();
        default -> skipUnknownField("user", "password");
      }
    }
    return new ClientConfig.MysqlAccount(user, password);
  }

  private ClientConfig.Shard readShard() throws IOException {
    int shard = 0;
    List<ClientConfig.Node> nodes = null;
    while (moveToNextField()) {
      switch (parser.currentName()) {
        case "shard" -> shard = readInt();
        case "nodes" -> nodes = readObjects(this::readNode);
        default -> skipUnknownField("shard", "nodes");
      }
    }
    return new ClientConfig.Shard(shard, nodes);
  }

  private ClientConfig.Node readNode() throws IOException {
    String id = null;
    String address = null;
    String httpUrl = null;
    String mysqlAddress = null;
    int generation = 1;
    boolean isObserver = false;
    String zone = null;
    while (moveToNextField()) {
      switch (parser.currentName()) {
        case "id" -> id = readText();
        case "address" -> address = readText();
        case "http_url" -> httpUrl = readText();
        case "mysql_address" -> mysqlAddress = readText();
        case "zone" -> zone = readText();
        case "generation" -> generation = readInt();
        case "is_observer" -> isObserver = readBoolean();
        default ->
            skipUnknownField(
                "id", "address", "http_url", "mysql_address", "zone", "generation", "is_observer");
      }
    }
    return new ClientConfig.Node(id, address, httpUrl, mysqlAddress, zone, generation, isObserver);
  }

  private ClientConfig.Gateway readGateway() throws IOException {
    String address = null;
    boolean usesTls = false;
    while (moveToNextField()) {
      switch (parser.currentName()) {
        case "address" -> address = readText();
        case "tls" -> usesTls = readBoolean();
        default -> skipUnknownField("address", "tls");
      }
    }
    return new ClientConfig.Gateway(address, usesTls);
  }

  private RegisteredGateway readRegisteredGateway() throws IOException {
    String id = null;
    String address = null;
    boolean usesTls = false;
    String httpUrl = null;
    String zone = null;
    List<Integer> shards = null;
    long instance = 0;
    while (moveToNextField()) {
      switch (parser.currentName()) {
        case "id" -> id = readText();
        case "address" -> address = readText();
        case "tls" -> usesTls = readBoolean();
        case "http_url" -> httpUrl = readText();
        case "zone" -> zone = readText();
        case "shards" -> shards = readArray(this::readInt);
        case "instance" -> instance = parser.getLongValue();
        default -> skipUnknownField();
      }
    }
    return new RegisteredGateway(id, address, usesTls, httpUrl, zone, shards, instance);
  }

  private void skipUnknownField(String... knownNames) throws IOException {
    String name = parser.currentName();
    for (String knownName : knownNames) {
      if (FieldNames.isMisspelling(name, knownName)) {
        throw new IllegalArgumentException(
            "unknown field '" + name + "'; did you mean '" + knownName + "'?");
      }
    }
    parser.skipChildren();
  }

  /** Moves to the object's next value that is not null, or returns false at its end. */
  private boolean moveToNextField() throws IOException {
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        return true;
      }
    }
    return false;
  }

  private <T> @Nullable T readObject(ValueParser<T> fieldParser) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return null;
    }
    checkType(parser.hasToken(JsonToken.START_OBJECT));
    return fieldParser.readValue();
  }

  private <T> List<T> readObjects(ValueParser<T> fieldParser) throws IOException {
    return readArray(() -> readObject(fieldParser));
  }

  private <T> List<T> readArray(ValueParser<T> elementParser) throws IOException {
    checkType(parser.hasToken(JsonToken.START_ARRAY));
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(elementParser.readValue());
    }
    return elements;
  }

  private String readText() throws IOException {
    checkType(parser.currentToken().isScalarValue());
    return parser.getText();
  }

  private int readInt() throws IOException {
    try {
      return new BigDecimal(readText().strip()).intValueExact();
    } catch (NumberFormatException | ArithmeticException e) {
      throw createTypeError();
    }
  }

  private boolean readBoolean() throws IOException {
    return switch (readText().strip().toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw createTypeError();
    };
  }

  private void checkType(boolean isExpectedType) {
    if (!isExpectedType) {
      throw createTypeError();
    }
  }

  private IllegalArgumentException createTypeError() {
    String pointer = parser.getParsingContext().pathAsPointer().toString();
    String path = pointer.replaceAll("/\\d+", "").substring(1).replace('/', '.');
    return new IllegalArgumentException("field '" + path + "' has a value of the wrong type");
  }
}
