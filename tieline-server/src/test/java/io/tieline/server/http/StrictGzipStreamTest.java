package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class StrictGzipStreamTest {
  private static void appendMember(ByteArrayOutputStream output, int length) throws IOException {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    try (OutputStream member = new GZIPOutputStream(output)) {
      member.write(content);
    }
  }

  private static int countContentBytes(byte[] data) throws IOException {
    try (InputStream content = new StrictGzipStream(new ByteArrayInputStream(data))) {
      return content.readAllBytes().length;
    }
  }

  @Test
  void readsAnyNumberOfEmptyMembers() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int index = 0; index < 100_000; index++) {
      appendMember(output, index == 50_000 ? 20 : 0);
    }
    assertThat(countContentBytes(output.toByteArray())).isEqualTo(20);
  }

  /** The first member ends at each offset around the end of the stream's buffer. */
  @Test
  void readsWholeMembersAndRefusesADamagedOrTruncatedLastOne() throws IOException {
    for (int length = 8_150; length < 8_210; length++) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      appendMember(output, length);
      int firstEnd = output.size();
      assertThat(countContentBytes(output.toByteArray())).isEqualTo(length);
      appendMember(output, 20);
      byte[] data = output.toByteArray();
      assertThat(countContentBytes(data)).isEqualTo(length + 20);
      for (int end = firstEnd + 1; end < data.length; end++) {
        byte[] truncated = Arrays.copyOf(data, end);
        assertThatThrownBy(() -> countContentBytes(truncated)).isInstanceOf(IOException.class);
      }
      data[firstEnd]++;
      assertThatThrownBy(() -> countContentBytes(data)).isInstanceOf(IOException.class);
    }
  }
}
