package io.tidemark.server.config;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A possibly absent value of a YAML file, which knows its key and line. Immutable.
 *
 * <p>Scalars keep the text that the user typed, so YAML's implicit types never turn {@code OFF}
 * into {@code false} or {@code 010} into 8. Accessors throw {@link ConfigException}.
 */
public final class ConfigValue {
  static final ConfigValue ABSENT = new ConfigValue("configuration", "", 1, null);
  private static final int MAX_DEPTH = 16;

  private final String source;
  private final String keyPath;
  private final int line;
  private final @Nullable Node node;

  private ConfigValue(String source, String keyPath, int line, @Nullable Node node) {
    this.source = source;
    this.keyPath = keyPath;
    this.line = line;
    this.node = node == null || node.getTag().equals(Tag.NULL) ? null : node;
  }

  /** Returns the root value of {@code file}. */
  public static ConfigValue load(Path file) {
    try {
      return compose(file.toString(), new StringReader(TextFiles.readText(file)));
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file", e);
    } catch (FileSystemException e) {
      throw new ConfigException(file + ": cannot be read: " + e, e);
    } catch (IOException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns a mapping built from nested maps, lists and scalars. */
  public static ConfigValue of(Map<String, ?> entries) {
    return compose("configuration", new StringReader(formatYaml(entries)));
  }

  /** Returns nested maps, lists and scalars as block-style YAML. */
  public static String formatYaml(Map<String, ?> entries) {
    DumperOptions options = new DumperOptions();
    options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    options.setIndicatorIndent(2);
    options.setIndentWithIndicator(true);
    return new Yaml(options).dump(entries);
  }

  private static ConfigValue compose(String source, Reader reader) {
    LoaderOptions options = new LoaderOptions();
    options.setMergeOnCompose(true);
    try {
      return new ConfigValue(source, "", 1, new Yaml(options).compose(reader));
    } catch (MarkedYAMLException e) {
      // The cause is omitted: its message quotes the source line, which can hold a secret.
      throw new ConfigException(
          source + ":" + (e.getProblemMark().getLine() + 1) + ": invalid YAML: " + e.getProblem());
    } catch (YAMLException e) {
      throw new ConfigException(source + ": invalid YAML: " + e.getMessage(), e);
    }
  }

  public boolean isPresent() {
    return node != null;
  }

  /** Returns the value of {@code key} in this mapping, which may be absent. */
  public ConfigValue get(String key) {
    ConfigValue child = asMap().get(key);
    return child != null ? child : new ConfigValue(source, qualifyKey(key), line, null);
  }

  /** Returns the entries of this mapping in file order; an absent value has none. */
  public Map<String, ConfigValue> asMap() {
    Map<String, ConfigValue> entries = new LinkedHashMap<>();
    if (node == null) {
      return entries;
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping of 'key: value' lines");
    }
    for (NodeTuple entry : mapping.getValue()) {
      int keyLine = getLine(entry.getKeyNode());
      String key = new ConfigValue(source, keyPath, keyLine, entry.getKeyNode()).asString();
      ConfigValue child = new ConfigValue(source, qualifyKey(key), keyLine, entry.getValueNode());
      if (entries.put(key, child) != null) {
        throw child.createError("duplicate key");
      }
    }
    return entries;
  }

  /** Returns the elements of this list, which must be present. */
  public List<ConfigValue> asList() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError(node == null ? "a list is required" : "expected a list");
    }
    List<ConfigValue> elements = new ArrayList<>();
    for (Node element : sequence.getValue()) {
      String elementPath = keyPath + "[" + elements.size() + "]";
      elements.add(new ConfigValue(source, elementPath, getLine(element), element));
    }
    return elements;
  }

  /** Returns the text of this scalar, which must be present. */
  public String asString() {
    if (!(node instanceof ScalarNode scalar)) {
      throw createError(node == null ? "a value is required" : "expected a single value");
    }
    return scalar.getValue();
  }

  /** Returns the elements of this list or comma-separated scalar; an absent value has none. */
  public List<String> asNames() {
    if (node instanceof SequenceNode) {
      return asList().stream().map(ConfigValue::asString).toList();
    }
    return node == null || asString().isBlank()
        ? List.of()
        : List.of(asString().strip().split("\\s*,\\s*", -1));
  }

  public int asInt() {
    return parse(Integer::parseInt);
  }

  /** Applies {@code parser} to this scalar, and reports its rejection with the key and line. */
  public <T> T parse(Function<String, T> parser) {
    String text = asString();
    try {
      return parser.apply(text);
    } catch (NumberFormatException | ArithmeticException e) {
      throw createError("'" + text + "' is not a valid number for this key");
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Runs {@code constructor}, and reports its rejection with this value's key and line. */
  public <T> T construct(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Rejects the first key of this mapping that is not in {@code knownKeys}. */
  public void checkKeys(Collection<String> knownKeys) {
    for (Map.Entry<String, ConfigValue> entry : asMap().entrySet()) {
      if (!knownKeys.contains(entry.getKey())) {
        throw entry
            .getValue()
            .createError("unknown key; expected one of " + String.join(", ", knownKeys));
      }
    }
  }

  /** Returns an exception whose message starts with this value's file, line and key. */
  public ConfigException createError(String problem) {
    return new ConfigException(
        source + ":" + line + ": " + (keyPath.isEmpty() ? "" : keyPath + ": ") + problem);
  }

  /** Converts this mapping to nested maps and strings. */
  public Map<String, Object> toPlainMap() {
    return toPlainMap(0);
  }

  private Object toPlainValue(int depth) {
    if (node instanceof SequenceNode) {
      return String.join(",", asNames());
    }
    return node instanceof ScalarNode ? asString() : toPlainMap(depth);
  }

  private Map<String, Object> toPlainMap(int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("nested deeper than " + MAX_DEPTH + " levels");
    }
    Map<String, Object> entries = new LinkedHashMap<>();
    asMap().entrySet().stream()
        .filter(entry -> entry.getValue().isPresent())
        .forEach(entry -> entries.put(entry.getKey(), entry.getValue().toPlainValue(depth + 1)));
    return entries;
  }

  private String qualifyKey(String key) {
    return keyPath.isEmpty() ? key : keyPath + "." + key;
  }

  private static int getLine(Node node) {
    return node.getStartMark().getLine() + 1;
  }
}
