package io.tieline.formats;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;

/**
 * The keys of a mapping file, as docs/mapping.md defines them. {@link EventMapping} checks them.
 */
record MappingFile(
    @Nullable String records,
    @Nullable String decimalSeparator,
    @Nullable Map<String, @Nullable List<@Nullable Entry>> fields) {
  /** One location of a field's value, and its conversion. */
  record Entry(
      @Nullable String pointer,
      @Nullable String envelopePointer,
      @Nullable String column,
      @Nullable Boolean kafkaKey,
      @Nullable Integer topicLevel,
      @Nullable Boolean optional,
      @Nullable String unit,
      @Nullable BigDecimal scale,
      @Nullable String zone,
      @Nullable List<@Nullable String> noData,
      @Nullable Map<String, @Nullable Long> values) {}

  /** Reads YAML, which includes JSON. */
  static MappingFile readFile(Path file) throws IOException {
    YAMLMapper mapper =
        YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();
    try {
      byte[] content = Files.readAllBytes(file);
      checkTokens(mapper, content, false);
      MappingFile mapping =
          Objects.requireNonNullElse(
              mapper.readValue(content, MappingFile.class), new MappingFile(null, null, null));
      if (",".equals(mapping.decimalSeparator())) {
        checkTokens(mapper, content, true);
      }
      return mapping;
    } catch (UnrecognizedPropertyException exception) {
      throw new IllegalArgumentException(
          "%s is not a key; the keys are %s"
              .formatted(formatPath(exception), exception.getKnownPropertyIds()),
          exception);
    } catch (MismatchedInputException exception) {
      throw new IllegalArgumentException(
          exception.getPath().isEmpty()
              ? "expected a YAML object with the key fields"
              : formatPath(exception)
                  + " has a value of the wrong type; a field looks like power_w: {pointer: /p}",
          exception);
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(exception.getOriginalMessage(), exception);
    }
  }

  /** Refuses the YAML that would be bound to another value than its author means. */
  private static void checkTokens(YAMLMapper mapper, byte[] content, boolean hasDecimalComma) {
    try (YAMLParser parser = (YAMLParser) mapper.createParser(content)) {
      String previousInteger = "";
      long previousEndOffset = 0;
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        TokenStreamLocation location = parser.currentTokenLocation();
        String prefix = "line " + location.getLineNr() + ": ";
        if (parser.isCurrentAlias()) {
          throw new IllegalArgumentException(prefix + "YAML aliases are not supported");
        }
        TokenStreamContext context = parser.streamReadContext();
        TokenStreamContext object = context.inArray() ? context.getParent() : context;
        String code =
            token.isScalarValue() && "no_data".equals(object.currentName())
                ? parser.getString()
                : "";
        if (!context.inArray() && code.matches("(?s).*[,;\\s].*")) {
          throw new IllegalArgumentException(
              prefix + "no_data must be a list in brackets, got '" + code + "'");
        }
        if (hasDecimalComma
            && !previousInteger.isEmpty()
            && code.matches("[0-9]+")
            && location.getCharOffset() == previousEndOffset + 1) {
          throw new IllegalArgumentException(
              "%s%s,%s in no_data is one number or two; quote it, or add a space after the comma"
                  .formatted(prefix, previousInteger, code));
        }
        previousInteger = code.matches("[+-]?[0-9]+") ? code : "";
        previousEndOffset = location.getCharOffset() + code.length();
      }
    }
  }

  private static String formatPath(JacksonException exception) {
    return exception.getPath().stream()
        .map(JacksonException.Reference::getPropertyName)
        .filter(Objects::nonNull)
        .collect(Collectors.joining("."));
  }
}
