package io.tieline.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may depend only on those before it. */
  private static final List<String> MODULES =
      List.of(
          "api",
          "csv",
          "protocol",
          "core",
          "client",
          "server",
          "connectors",
          "grid",
          "testkit",
          "cli");

  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.tieline.protocol..", "io.tieline.core.."
  };
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tieline");

  @Test
  void dependenciesPointDown() {
    for (int index = 0; index < MODULES.size() - 1; index++) {
      forbidDependencies(MODULES.get(index), MODULES.subList(index + 1, MODULES.size()));
    }
  }

  @Test
  void clientDoesNotUseCore() {
    forbidDependencies("client", List.of("core"));
  }

  @Test
  void gridUsesOnlyThePublicApi() {
    forbidDependencies("grid", List.of("protocol", "core", "client", "server"));
  }

  @Test
  void protocolAndCoreHaveNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..", "org.slf4j..")
        .check(CLASSES);
  }

  @Test
  void protocolAndCoreHaveNoThreadsClocksOrAmbientRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|.*\\.(Executors|ThreadLocalRandom|SecureRandom|Random)|java\\.time\\.(Clock|Instant)")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .check(CLASSES);
  }

  private static void forbidDependencies(String module, List<String> forbiddenModules) {
    noClasses()
        .that()
        .resideInAPackage("io.tieline." + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            forbiddenModules.stream()
                .map(name -> "io.tieline." + name + "..")
                .toArray(String[]::new))
        .check(CLASSES);
  }
}
