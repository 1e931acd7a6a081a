package io.skerry.runtime.store;

import io.skerry.runtime.StartupException;
import io.skerry.runtime.security.Authorities;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;

/** Finds settings where the AWS command line does: in the environment, and then in the profile. */
final class AwsSettings {
  private AwsSettings() {}

  static String region() {
    return find("region", "AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1");
  }

  /** Empty if the JDK's own roots are to be trusted. */
  static Optional<TrustManager[]> authorities() {
    Optional<String> bundle = find("ca_bundle", "AWS_CA_BUNDLE");
    try {
      return bundle.isEmpty()
          ? Optional.empty()
          : Optional.of(Authorities.in(Path.of(bundle.get())));
    } catch (IOException unusable) {
      throw new StartupException(
          "AWS_CA_BUNDLE, or the profile's ca_bundle, must name a PEM file of certificates, unlike "
              + bundle.orElseThrow(),
          unusable);
    }
  }

  private static Optional<String> find(String property, String... variables) {
    return Stream.of(variables)
        .flatMap(variable -> Stream.ofNullable(System.getenv(variable)))
        .filter(value -> !value.isBlank())
        .findFirst()
        .or(
            () ->
                ProfileFile.defaultProfileFile()
                    .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                    .flatMap(profile -> profile.property(property))
                    .filter(value -> !value.isBlank()));
  }
}
