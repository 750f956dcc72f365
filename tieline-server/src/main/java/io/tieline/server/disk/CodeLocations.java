package io.tieline.server.disk;

import io.tieline.api.Application;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.ZipException;

/** Finds the jars and directories that hold an application's code. */
final class CodeLocations {
  private CodeLocations() {}

  /** An application overrides {@code getVersion} if code outside its jar can change a row. */
  static boolean overridesVersion(Class<?> type) throws NoSuchMethodException {
    return type.getMethod("getVersion").getDeclaringClass() != Application.class;
  }

  /**
   * Returns real paths: the location of {@code type} and, if {@code includesLibraries}, the rest of
   * the class path without Tieline's libraries.
   */
  static List<Path> listLocations(Class<?> type, boolean includesLibraries)
      throws IOException, URISyntaxException {
    Path location = getLocation(type);
    if (!includesLibraries) {
      return List.of(location);
    }
    Set<Path> locations = new LinkedHashSet<>();
    addLocation(location, locations);
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (!entry.isEmpty()) {
        addLocation(Path.of(entry), locations);
      }
    }
    Path libraryDirectory = getLocation(Application.class).getParent();
    return locations.stream()
        .filter(
            path -> path.equals(location) || !Objects.equals(path.getParent(), libraryDirectory))
        .toList();
  }

  static boolean containsResource(List<Path> locations, URL resource) {
    boolean inJar = resource.getProtocol().equals("jar");
    return resolveFile(
            URI.create(""), inJar ? resource.getPath().split("!/", 2)[0] : resource.toString())
        .filter(path ->
            inJar ? locations.contains(path) : locations.stream().anyMatch(path::startsWith))
        .isPresent();
  }

  private static Path getLocation(Class<?> type) throws IOException, URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toRealPath();
  }

  /** Adds {@code path}, and transitively the {@code Class-Path} entries of its manifest. */
  private static void addLocation(Path path, Set<Path> locations) throws IOException {
    if (!Files.isReadable(path)) {
      return;
    }
    Path location = path.toRealPath();
    Manifest manifest = null;
    if (!Files.isDirectory(location)) {
      try (JarFile jar = new JarFile(location.toFile())) {
        manifest = jar.getManifest();
      } catch (ZipException exception) {
        // The JVM also ignores a class path entry that is not a jar.
        return;
      }
    }
    String classPath =
        manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
    if (locations.add(location) && classPath != null) {
      for (Path library :
          Pattern.compile("\\s+")
              .splitAsStream(classPath)
              .filter(entry -> !entry.isEmpty())
              .flatMap(entry -> resolveFile(location.toUri(), entry).stream())
              .toList()) {
        addLocation(library, locations);
      }
    }
  }

  /** Returns the real path of {@code reference}; empty unless it is the URI of an existing file. */
  private static Optional<Path> resolveFile(URI base, String reference) {
    try {
      URI uri = base.resolve(reference);
      return "file".equalsIgnoreCase(uri.getScheme())
          ? Optional.of(Path.of(uri).toRealPath())
          : Optional.empty();
    } catch (IllegalArgumentException | IOException exception) {
      return Optional.empty();
    }
  }
}
