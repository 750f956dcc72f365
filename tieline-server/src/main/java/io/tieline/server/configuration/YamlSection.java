package io.tieline.server.configuration;

import io.tieline.csv.CsvException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.dataformat.yaml.YAMLFactory;
import tools.jackson.dataformat.yaml.YAMLParser;

/**
 * A YAML mapping whose errors name the file, line and key. Scalars keep their text, so {@code 010}
 * and {@code 1.10} are not turned into other numbers. Every error is an {@link
 * IllegalArgumentException}.
 */
public final class YamlSection {
  /** {@code content} is a string, a section, a list of those, or null for an empty value. */
  private record Entry(int lineNumber, @Nullable Object content) {}

  private final Path file;
  private final String keyPrefix;
  private final Map<String, Entry> entries = new LinkedHashMap<>();

  private YamlSection(Path file, String keyPrefix) {
    this.file = file;
    this.keyPrefix = keyPrefix;
  }

  public static YamlSection read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + ": expected a YAML file, got a directory");
    }
    try (JsonParser parser =
        new YAMLFactory().createParser(ObjectReadContext.empty(), Files.readString(file))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException(file + ": expected lines of the form 'key: value'");
      }
      YamlSection section = new YamlSection(file, "").parseEntries(parser);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException(file + ": expected one YAML document, got several");
      }
      return section;
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(file + ": the file is not UTF-8 text", exception);
    } catch (JacksonException exception) {
      // The parser quotes the file in indented lines, and a line can hold a secret.
      String message = exception.getOriginalMessage().replaceAll(":\\n {4}.*\\n +\\^", "").strip();
      throw new IllegalArgumentException(file + ": invalid YAML: " + message, exception);
    }
  }

  private YamlSection parseEntries(JsonParser parser) {
    for (String key; (key = parser.nextName()) != null; ) {
      int lineNumber = parser.currentTokenLocation().getLineNr();
      parser.nextToken();
      if (entries.put(key, new Entry(lineNumber, parseContent(parser, key))) != null) {
        throw createError(key, "the key appears twice");
      }
    }
    return this;
  }

  private @Nullable Object parseContent(JsonParser parser, String key) {
    if (((YAMLParser) parser).isCurrentAlias()) {
      throw createError(key, "YAML aliases are not supported");
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> new YamlSection(file, keyPrefix + key + ".").parseEntries(parser);
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(parseContent(parser, key + "[" + elements.size() + "]"));
        }
        yield elements;
      }
      case VALUE_NULL -> null;
      default -> parser.getString().isBlank() ? null : parser.getString();
    };
  }

  public List<String> listKeys() {
    return List.copyOf(entries.keySet());
  }

  /** Refuses any other key, so that a misspelt one is not ignored. */
  public void checkKeys(String... knownKeys) {
    for (String key : entries.keySet()) {
      if (!List.of(knownKeys).contains(key)) {
        // Without a space after its colon, a key includes its value, which may be a secret.
        throw createError(
            key.split(":", 2)[0] + (key.contains(":") ? ":..." : ""),
            "unknown key; the keys are " + String.join(", ", knownKeys));
      }
    }
  }

  public boolean hasValue(String key) {
    return findContent(key) != null;
  }

  /**
   * Converts a required scalar. The message of the converter's {@link IllegalArgumentException} is
   * the cause.
   */
  public <T> T getValue(String key, Function<String, T> converter) {
    if (!(findContent(key) instanceof String text)) {
      throw createError(key, hasValue(key) ? "expected a single value" : "a value is required");
    }
    try {
      return converter.apply(text);
    } catch (IllegalArgumentException exception) {
      throw createError(key, String.valueOf(exception.getMessage()));
    }
  }

  public <T> T getValue(String key, Function<String, T> converter, T defaultValue) {
    return hasValue(key) ? getValue(key, converter) : defaultValue;
  }

  public String getText(String key) {
    return getValue(key, text -> text);
  }

  /** Returns a required path; a relative one starts at the file's directory. */
  public Path getPath(String key) {
    return getValue(
        key,
        text -> {
          if (text.startsWith("~")) {
            throw new IllegalArgumentException("'~' is not expanded; write the full path");
          }
          return file.toAbsolutePath().resolveSibling(text).normalize();
        });
  }

  public int getPositiveInteger(String key, int defaultValue) {
    return getValue(
        key,
        text -> {
          if (!text.matches("[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException(
                "expected an integer from 1 to 999999999, got " + CsvException.quoteText(text));
          }
          return Integer.parseInt(text);
        },
        defaultValue);
  }

  /** Returns a nested mapping, which is empty if the key is absent. */
  public YamlSection getSection(String key) {
    return switch (findContent(key)) {
      case null -> new YamlSection(file, keyPrefix + key + ".");
      case YamlSection section -> section;
      default -> throw createError(key, "expected indented lines of the form 'key: value'");
    };
  }

  /**
   * Returns a list of scalars ({@link String}) or mappings ({@link YamlSection}), which is empty if
   * the key is absent.
   */
  public <T> List<T> getList(String key, Class<T> elementType) {
    if (!hasValue(key)) {
      return List.of();
    }
    if (findContent(key) instanceof List<?> elements
        && elements.stream().allMatch(elementType::isInstance)) {
      return elements.stream().map(elementType::cast).toList();
    }
    throw createError(
        key, "expected a list of " + (elementType == String.class ? "values" : "mappings"));
  }

  private @Nullable Object findContent(String key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.content();
  }

  public IllegalArgumentException createError(String key, String cause) {
    Entry entry = entries.get(key);
    return new IllegalArgumentException(
        file
            + (entry == null ? "" : ":" + entry.lineNumber())
            + ": "
            + keyPrefix
            + key
            + ": "
            + cause);
  }
}
