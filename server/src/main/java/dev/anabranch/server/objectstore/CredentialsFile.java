package dev.anabranch.server.objectstore;

import java.nio.file.Path;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * Reads the profile "default" of a file for each call. The SDK's own reloading misses a replacement
 * whose modification time precedes the last load.
 */
record CredentialsFile(Path path) implements AwsCredentialsProvider {
  @Override
  public AwsCredentials resolveCredentials() {
    try (var provider =
        ProfileCredentialsProvider.builder()
            .profileFile(file -> file.content(path).type(ProfileFile.Type.CREDENTIALS))
            .profileName("default")
            .build()) {
      return provider.resolveCredentials();
    }
  }
}
