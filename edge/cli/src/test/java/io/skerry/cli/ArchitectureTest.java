package io.skerry.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Timer;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the borders between modules, and keeps deciding code replayable from a seed. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.skerry");

  /**
   * What each top-level package may use besides {@code base}. Maven would also allow whatever these
   * use in turn. No role appears on another's line: roles meet only through their protocols.
   */
  private static final Map<String, String> MAY_USE =
      Map.ofEntries(
          entry("base", ""),
          entry("logclient", ""),
          entry("rows", ""),
          entry("series", ""),
          entry("control", "series"),
          entry("runtime", ""),
          entry("bench", ""),
          entry("write", "logclient rows"),
          entry("ingest", "rows"),
          entry("promql", "series"),
          entry("lsm", "rows series"),
          entry("query", "control logclient promql rows series"),
          entry("log", "control logclient"),
          entry("controller", "control logclient series"),
          entry("gateway", "control logclient rows write"),
          entry("storage", "control logclient lsm query rows series write"),
          entry("api", "control gateway ingest logclient promql query rows runtime series"),
          entry(
              "cli",
              "api bench control controller gateway ingest log logclient lsm query runtime"
                  + " rows series storage"));

  private static final List<String> EDGE = List.of("runtime", "api", "cli", "bench");

  private static final String[] DECIDING =
      MAY_USE.keySet().stream()
          .filter(name -> !EDGE.contains(name))
          .map(name -> "io.skerry." + name + "..")
          .toArray(String[]::new);

  private static final Set<String> UNREPEATABLE_CALLS =
      Set.of(
          "java.lang.System.nanoTime",
          "java.lang.System.currentTimeMillis",
          "java.lang.System.identityHashCode",
          "java.lang.System.getenv",
          "java.lang.Math.random",
          "java.lang.Runtime.availableProcessors",
          "java.time.Instant.now",
          "java.time.Clock.systemUTC",
          "java.util.UUID.randomUUID",
          "java.util.Collection.parallelStream",
          "java.util.List.parallelStream",
          "java.util.concurrent.CompletableFuture.runAsync",
          "java.util.concurrent.CompletableFuture.supplyAsync");

  private static String top(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }

  @Test
  void modulesUseOnlyWhatTheirLineAllows() {
    Set<String> crossings = new TreeSet<>();
    for (JavaClass type : CLASSES) {
      assertThat(MAY_USE).containsKey(top(type));
      List<String> allowed =
          Stream.concat(Stream.of("base", top(type)), Stream.of(MAY_USE.get(top(type)).split(" ")))
              .toList();
      type.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getBaseComponentType())
          .filter(target -> target.getName().startsWith("io.skerry."))
          .filter(target -> !allowed.contains(top(target)))
          .forEach(target -> crossings.add(type.getName() + " uses " + target.getName()));
    }
    assertThat(crossings).isEmpty();
    slices().matching("io.skerry.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void noPackagesFormACycle() {
    slices()
        .matching("io.skerry.(**)")
        .should()
        .beFreeOfCycles()
        // Old records share their unchanged parts with today's.
        .ignoreDependency(resideInAPackage("..migration"), alwaysTrue())
        // The codec's factories name its two implementations.
        .ignoreDependency(resideInAPackage("..base.codec"), resideInAPackage("..base.codec.*"))
        .check(CLASSES);
  }

  @Test
  void onlyTheRuntimeSeesNettyOrS3() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.skerry.runtime..", "io.skerry.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "software.amazon..", "io.prometheus..")
        .check(CLASSES);
  }

  @Test
  void decidingCodeHasNoThreadsFilesOrSocketsOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(DECIDING)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .and(describe("not exceptions", type -> !type.isAssignableTo(Throwable.class)))
                .or(
                    belongToAnyOf(
                        Thread.class,
                        Timer.class,
                        Executors.class,
                        ExecutorService.class,
                        ForkJoinPool.class,
                        ThreadLocalRandom.class,
                        SecureRandom.class,
                        IdentityHashMap.class,
                        WeakHashMap.class,
                        java.io.File.class)))
        .check(CLASSES);
  }

  @Test
  void decidingCodeTakesTimeAndChanceFromItsLoop() {
    noClasses()
        .that()
        .resideInAnyPackage(DECIDING)
        .should()
        .accessTargetWhere(
            describe(
                "the result differs between runs",
                access ->
                    UNREPEATABLE_CALLS.contains(
                            access.getTargetOwner().getName() + "." + access.getName())
                        || access.getTarget().getFullName().endsWith("Random.<init>()")))
        .check(CLASSES);
  }

  @Test
  void everyPackageIsCheckedForNulls() {
    assertThat(CLASSES)
        .filteredOn(
            type -> !type.getPackage().isAnnotatedWith("org.jspecify.annotations.NullMarked"))
        .extracting(JavaClass::getPackageName)
        .isEmpty();
  }
}
