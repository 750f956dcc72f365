package io.tieline.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may depend only on those before it. */
  private static final List<String> MODULES =
      List.of(
          "api",
          "csv",
          "runtime",
          "transport",
          "raft",
          "store",
          "protocol",
          "client",
          "engine",
          "formats",
          "admin",
          "server",
          "connectors",
          "grid",
          "devtools",
          "testkit",
          "cli");

  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.tieline.runtime..",
    "io.tieline.raft..",
    "io.tieline.store..",
    "io.tieline.protocol..",
    "io.tieline.engine.."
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
  void enginePackagesFormNoCycle() {
    slices().matching("io.tieline.engine.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void clientDoesNotUseRaft() {
    forbidDependencies("client", List.of("raft"));
    forbidDependencies("protocol", List.of("raft", "transport"));
  }

  @Test
  void storeKnowsNothingOfActorsOrReplication() {
    forbidDependencies("store", List.of("api", "transport", "raft"));
  }

  @Test
  void gridUsesOnlyThePublicApi() {
    forbidDependencies(
        "grid", MODULES.subList(MODULES.indexOf("runtime"), MODULES.indexOf("grid")));
  }

  @Test
  void onlyTheReadersOfStoredStateUseTheMigration() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.tieline.engine.migration..")
        .and()
        .haveNameNotMatching(".*\\.state\\.(SourceTable|ActorState|StagedImports|LegacyEntries)")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.tieline\\.engine\\.migration\\..*")
        .check(CLASSES);
  }

  @Test
  void deterministicModulesHaveNoInputOrOutput() {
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
  void deterministicModulesHaveNoThreadsClocksOrAmbientRandomness() {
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
        .that(selectModules(List.of(module)))
        .should()
        .dependOnClassesThat(selectModules(forbiddenModules))
        .check(CLASSES);
  }

  /** Selects by location, because two documented classes keep the package of another module. */
  private static DescribedPredicate<JavaClass> selectModules(List<String> modules) {
    Pattern directory = Pattern.compile("/tieline-(" + String.join("|", modules) + ")/");
    return DescribedPredicate.describe(
        "are in " + modules,
        type ->
            type.getSource()
                .filter(source -> directory.matcher(source.getUri().toString()).find())
                .isPresent());
  }
}
