package io.tieline.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  @Test
  void aDownloadThatOutlastsAFailedBackupLeavesNoFile(@TempDir Path directory) throws IOException {
    BackupDirectory storage = new BackupDirectory(directory);
    storage.writeChunk("segment", 0, new byte[8], false);

    storage.deleteOtherFiles();

    assertThatThrownBy(() -> storage.writeChunk("segment", 8, new byte[8], true))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(directory).isEmptyDirectory();
  }
}
