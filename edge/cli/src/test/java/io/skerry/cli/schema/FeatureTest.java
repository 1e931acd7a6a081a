package io.skerry.cli.schema;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Levels;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Makes a release delete the code that only ran at a level that it has left behind. */
final class FeatureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.skerry");

  @SuppressWarnings("UnusedMethod") // The test reads their bytecode.
  private static final class Gates {
    static boolean ofTheCluster(FormatLevel formats) {
      return formats.has(Feature.FIRM_HOLDS);
    }

    static boolean ofALevel(int level) {
      return Feature.BACKUP_TOKENS.isOnAt(level);
    }

    static boolean ofABackup(int level) {
      return Feature.FIRM_HOLDS.isInDataOf(level);
    }
  }

  @Test
  void nothingAsksWhetherTheClusterHasWhatEveryClusterHas() {
    assertThat(deadGates(PRODUCT)).isEmpty();
  }

  @Test
  void aGateOnStoredDataIsToldFromOneOnTheCluster() {
    assertThat(deadGates(new ClassFileImporter().importClasses(Gates.class)))
        .extracting(access -> access.getOrigin().getName())
        .containsExactlyInAnyOrder("ofTheCluster", "ofALevel");
  }

  @Test
  void noFeatureIsBeyondThisRelease() {
    assertThat(Feature.values())
        .allMatch(feature -> feature.level() <= Levels.OF_THIS_RELEASE.newest());
  }

  /** The uses of a feature that is always on, other than to ask about stored data. */
  private static List<JavaFieldAccess> deadGates(JavaClasses classes) {
    return classes.stream()
        .filter(type -> !type.isEquivalentTo(Feature.class))
        .map(JavaClass::getFieldAccessesFromSelf)
        .flatMap(accesses -> accesses.stream())
        .filter(access -> access.getTargetOwner().isEquivalentTo(Feature.class))
        .filter(access -> Feature.valueOf(access.getName()).isOnAt(Levels.OF_THIS_RELEASE.oldest()))
        .filter(access -> !asksAboutStoredData(access) && !letsTestsStoreOldData(access))
        .toList();
  }

  /**
   * Unranked entries and files must open for good, and the simulator can make them only by running
   * below their level. That takes one condition in each of these classes.
   */
  private static boolean letsTestsStoreOldData(JavaFieldAccess access) {
    return Feature.valueOf(access.getName()) == Feature.FIXED_RANK
        && List.of("Frames", "RegionWritePath", "Compactor")
            .contains(access.getOriginOwner().getSimpleName());
  }

  private static boolean asksAboutStoredData(JavaFieldAccess access) {
    // The nearest question is the one about this feature.
    return access.getOrigin().getMethodCallsFromSelf().stream()
        .filter(
            call ->
                call.getTargetOwner().isEquivalentTo(Feature.class)
                    || call.getTargetOwner().isEquivalentTo(FormatLevel.class))
        .min(comparingInt(call -> Math.abs(call.getLineNumber() - access.getLineNumber())))
        .filter(call -> call.getName().equals("isInDataOf"))
        .isPresent();
  }
}
