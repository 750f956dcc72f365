package io.tieline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.Configuration.Member;
import io.tieline.raft.Configuration.MemberRole;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class ConfigurationTest {
  @ParameterizedTest
  @CsvSource({"0, 7, FORMER_VOTER", "0, 0, LEARNER", "1, 7, VOTER", "2, 7, LEAVING_VOTER"})
  void readsTheRoleCodesOfEarlierFormats(int code, long incarnation, MemberRole expectedRole) {
    WireWriter output = new WireWriter();
    LogPosition.START.write(output);
    output.writeList(
        List.of("a"),
        (writer, name) -> writer.writeString(name).writeByte(code).writeLong(incarnation));
    assertThat(Configuration.read(new WireReader(output.toByteArray())).members())
        .containsExactly(new Member("a", expectedRole, incarnation));
  }

  @ParameterizedTest
  @EnumSource
  void readsTheRoleThatWasWritten(MemberRole role) {
    Configuration configuration =
        new Configuration(LogPosition.START, List.of(new Member("a", role, 7)));
    WireWriter output = new WireWriter();
    configuration.write(output);
    assertThat(Configuration.read(new WireReader(output.toByteArray()))).isEqualTo(configuration);
  }
}
