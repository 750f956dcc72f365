package io.tieline.testkit.upgrade;

import java.io.IOException;

final class Format2DataTest extends FormatDataChecks {
  Format2DataTest() throws IOException {
    super("format-2");
  }
}
