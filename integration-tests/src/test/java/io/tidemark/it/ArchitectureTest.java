package io.tidemark.it;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.GeneralCodingRules;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.tidemark");

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "client, client protocol",
    "mysql, mysql protocol",
    "server, server client mysql protocol",
    "testkit, testkit client mysql protocol"
  })
  void modulesDependOneWay(String module, String allowedModules) {
    String[] allowedPackages =
        Arrays.stream(allowedModules.split(" "))
            .map(name -> "io.tidemark." + name + "..")
            .toArray(String[]::new);

    classes()
        .that()
        .resideInAPackage("io.tidemark." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(allowedPackages).or(resideOutsideOfPackage("io.tidemark..")))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.tidemark.(*).(*)..").should().beFreeOfCycles().check(CLASSES);
    slices().matching("io.tidemark.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyConsensusUsesTheRaftLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.tidemark.server.consensus..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("com.alipay..")
        .check(CLASSES);
  }

  @Test
  void threadsAndTimersRunUnderTaskGuard() {
    String unguardedCalls =
        String.join(
            "|",
            "java.lang.Thread.<init>.*",
            "java.util.(Timer|concurrent.ScheduledThreadPoolExecutor).<init>.*",
            "java.util.concurrent.Executors.new\\w*Scheduled.*",
            "io.netty.*(EventLoop|EventExecutor)(Group)?.<init>.*",
            ".*scheduleAtFixedRate.*");

    noClasses()
        .that()
        .resideInAnyPackage("io.tidemark.server..", "io.tidemark.client..", "io.tidemark.mysql..")
        .and()
        .haveNameNotMatching(".*\\.(NettyTransport.*|GuardedEventLoop)")
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.<JavaCall<?>>describe(
                unguardedCalls, call -> call.getTarget().getFullName().matches(unguardedCalls)))
        .because("TaskGuard.createThread, GuardedScheduler and NettyTransport handle failures")
        .check(CLASSES);
  }

  @Test
  void onlyCommandsUseStandardStreams() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.tidemark.cli..", "io.tidemark.examples..")
        .should(GeneralCodingRules.ACCESS_STANDARD_STREAMS)
        .check(CLASSES);
  }
}
