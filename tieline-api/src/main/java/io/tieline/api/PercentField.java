package io.tieline.api;

/**
 * A name under which a rule watches a field as a percentage of one of its view's {@linkplain
 * ViewDefinition#parameters parameters}. The rule is blocked unless that is positive.
 *
 * @param field the index of the field
 * @param parameter the index of the parameter that is 100%
 */
public record PercentField(String name, int field, int parameter) {
  public static final String SUFFIX = "_percent";

  public PercentField {
    if (!name.endsWith(SUFFIX)) {
      throw new IllegalArgumentException("name must end with " + SUFFIX + ", got '" + name + "'");
    }
  }
}
