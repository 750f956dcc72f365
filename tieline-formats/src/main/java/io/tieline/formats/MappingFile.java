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
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.dataformat.yaml.YAMLMapper;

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
      return Objects.requireNonNullElse(
          mapper.readValue(Files.readAllBytes(file), MappingFile.class),
          new MappingFile(null, null, null));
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

  private static String formatPath(JacksonException exception) {
    return exception.getPath().stream()
        .map(JacksonException.Reference::getPropertyName)
        .filter(Objects::nonNull)
        .collect(Collectors.joining("."));
  }
}
