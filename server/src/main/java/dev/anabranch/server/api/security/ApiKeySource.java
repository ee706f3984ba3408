package dev.anabranch.server.api.security;

import dev.anabranch.server.config.ConfigFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Passes the API keys of the configuration file to the {@link Authenticator}. */
final class ApiKeySource implements FileReloader.Reloadable {
  private final Path configFile;
  private final Map<String, String> environment;
  private final Authenticator authenticator;

  ApiKeySource(Path configFile, Map<String, String> environment, Authenticator authenticator) {
    this.configFile = configFile;
    this.environment = environment;
    this.authenticator = authenticator;
  }

  @Override
  public List<Path> getFiles() {
    return List.of(configFile);
  }

  @Override
  public void loadFiles() {
    authenticator.replaceApiKeys(
        ConfigFile.readConfig(configFile, environment).security().apiKeys());
  }
}
