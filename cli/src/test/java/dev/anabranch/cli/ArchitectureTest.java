package dev.anabranch.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.LagWindows;
import java.util.regex.Pattern;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The rules on dependencies and determinism that docs/internals/architecture.md describes. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("dev/anabranch/protocol/"))
          .importPackages("dev.anabranch");

  /** The classes that connect a node to the operating system. The simulator replaces them. */
  private static final Pattern SYSTEM_ADAPTERS =
      Pattern.compile(
          String.join(
              "|",
              ".*\\.cluster\\.runtime\\.(System|Threaded).*",
              ".*\\.cluster\\.storage\\.(Rocks|File|CompactionPacer).*",
              ".*\\.cluster\\.transport\\.tcp\\..*",
              ".*\\.server\\.(config|objectstore|api\\.(grpc|http|http2|rest|security)|node\\.warmup)\\..*",
              ".*\\.server\\.node\\.(Server|\\w*WarmUp).*"));

  private static final Pattern NONDETERMINISTIC_MEMBERS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)",
              "java\\.lang\\.(Thread\\..*|Math\\.random|Object\\.wait)",
              "java\\.time\\.\\w+\\.(now|system\\w*)",
              "java\\.util\\.(UUID\\.randomUUID|Timer\\..*|Collection\\.parallelStream)",
              "java\\.security\\.SecureRandom\\..*",
              "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)\\..*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|get)",
              "java\\.util\\.concurrent\\.CompletableFuture\\.delayedExecutor"));

  private static final DescribedPredicate<JavaClass> SIMULATED_CODE =
      resideInAnyPackage(
              "dev.anabranch.engine..", "dev.anabranch.cluster..", "dev.anabranch.server..")
          .and(not(describe("are system adapters", ArchitectureTest::isSystemAdapter)));

  @Test
  void modulesDependOnlyOnLowerModules() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("engine")
        .definedBy("dev.anabranch.engine..")
        .layer("cluster")
        .definedBy("dev.anabranch.cluster..")
        .layer("server")
        .definedBy("dev.anabranch.server..")
        .layer("examples")
        .definedBy("dev.anabranch.examples..")
        .layer("tools")
        .definedBy("dev.anabranch.testkit..", "dev.anabranch.simulator..")
        .whereLayer("engine")
        .mayNotAccessAnyLayer()
        .whereLayer("cluster")
        .mayNotAccessAnyLayer()
        .whereLayer("examples")
        .mayNotAccessAnyLayer()
        .whereLayer("server")
        .mayOnlyAccessLayers("engine", "cluster")
        .check(CLASSES);
  }

  @Test
  void serverPackagesHaveNoCycle() {
    slices().matching("dev.anabranch.server.(**)").should().beFreeOfCycles().check(CLASSES);
    slices().matching("dev.anabranch.server.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void engineFeaturesUseNeitherIndexesNorReconciliation() {
    String[] upperPackages = {"dev.anabranch.engine.index", "dev.anabranch.engine.reconciliation"};
    noClasses()
        .that(
            resideInAnyPackage("dev.anabranch.engine..")
                .and(not(resideInAnyPackage(upperPackages))))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(upperPackages)
        .check(CLASSES);
  }

  @Test
  void handlersSeeNeitherLagWindowsNorConfirmations() {
    noClasses()
        .that()
        .haveSimpleNameEndingWith("Handlers")
        .or()
        .resideInAnyPackage(
            "dev.anabranch.server.api.update..",
            "dev.anabranch.server.api.control..",
            "dev.anabranch.server.api.standalone..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(LagWindows.class, Confirmations.class)
        .check(CLASSES);
  }

  @Test
  void engineHasNoInputOutputOrConcurrency() {
    noClasses()
        .that()
        .resideInAPackage("dev.anabranch.engine..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..",
            "java.nio.channels..",
            "java.net..",
            "java.util.concurrent..",
            "io.netty..",
            "org.rocksdb..",
            "org.slf4j..")
        .check(CLASSES);
  }

  @Test
  void clusterKnowsNothingOfWorkflows() {
    noClasses()
        .that()
        .resideInAPackage("dev.anabranch.cluster..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.temporal..", "dev.anabranch.protocol.transition..")
        .check(CLASSES);
  }

  @Test
  void serverUsesOnlyTheMessagesAndStubsOfTemporal() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.anabranch.engine..", "dev.anabranch.server..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("io.temporal..").and(not(resideInAnyPackage("io.temporal.api.."))))
        .check(CLASSES);
  }

  @Test
  void checkerUsesNoServerCode() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.anabranch.testkit.check..", "dev.anabranch.testkit.client..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.anabranch.engine..", "dev.anabranch.cluster..", "dev.anabranch.server..")
        .check(CLASSES);
  }

  @Test
  void simulatedCodeTakesTimeRandomnessAndThreadsFromItsRuntime() {
    noClasses()
        .that(SIMULATED_CODE)
        .should()
        .accessTargetWhere(describe("it is nondeterministic", ArchitectureTest::isNondeterministic))
        .check(CLASSES);
  }

  @Test
  void simulatedCodeHasNoMutableStaticField() {
    noFields()
        .that()
        .areDeclaredInClassesThat(SIMULATED_CODE)
        .and()
        .areStatic()
        .should()
        .notBeFinal()
        .check(CLASSES);
  }

  @Test
  void everyPackageIsNullMarked() {
    assertThat(CLASSES.stream().map(JavaClass::getPackage).distinct())
        .allMatch(javaPackage -> javaPackage.isAnnotatedWith(NullMarked.class));
  }

  private static boolean isSystemAdapter(JavaClass javaClass) {
    return SYSTEM_ADAPTERS.matcher(javaClass.getName()).matches();
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String member = access.getTargetOwner().getName() + "." + access.getName();
    boolean usesDefaultExecutor =
        member.matches("java\\.util\\.concurrent\\.Complet\\w+\\.\\w+Async")
            && !access.getTarget().getFullName().contains("Executor");
    return usesDefaultExecutor || NONDETERMINISTIC_MEMBERS.matcher(member).matches();
  }
}
