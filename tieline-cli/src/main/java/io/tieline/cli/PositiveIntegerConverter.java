package io.tieline.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the value of an option that is a count or a duration. */
public final class PositiveIntegerConverter implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new TypeConversionException(
          "expected an integer from 1 to 999999999, got '" + text + "'");
    }
    return Integer.valueOf(text);
  }
}
