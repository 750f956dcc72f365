package io.tieline.server.disk;

import io.tieline.admin.security.PrivateFiles;
import io.tieline.api.Application;
import io.tieline.engine.partition.replica.ApplicationArchive;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the code of the application versions that a node has run, as jars in its data directory.
 */
public final class ApplicationJars implements ApplicationArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationJars.class);
  private static final String FILE_PREFIX = "application-";
  private static final String FILE_SUFFIX = ".jar";
  private static final String CLASS_NAME_ENTRY = "META-INF/tieline-application";
  private static final String SERVICES_PREFIX = "META-INF/services/";
  private static final Pattern SIGNATURE_ENTRY =
      Pattern.compile("META-INF/[^/]*\\.(SF|RSA|DSA|EC)");
  private static final int MAX_VERSION_COUNT = 8;

  private final Path directory;
  private final Map<String, Optional<Application>> loadedVersions = new ConcurrentHashMap<>();

  /** The class of the node's own version. */
  private volatile @Nullable Class<?> savedClass;

  public ApplicationJars(Path directory) {
    this.directory = directory;
  }

  /**
   * Saves the code of {@code application} durably, and deletes the least recently used versions.
   */
  public void saveVersion(Application application) throws IOException {
    Class<?> type = application.getClass();
    List<Path> locations;
    try {
      locations = CodeLocations.listLocations(type, CodeLocations.overridesVersion(type));
    } catch (IOException
        | URISyntaxException
        | NoSuchMethodException
        | RuntimeException exception) {
      LOGGER.warn(
          "cannot locate the class files of the application, so the next version will replay recent events with its own code: {}",
          exception.toString());
      return;
    }
    savedClass = type;
    Path temporary = directory.resolve("application.tmp");
    try {
      writeJar(temporary, type.getName(), locations);
      Files.move(temporary, getFile(application.getVersion()), StandardCopyOption.ATOMIC_MOVE);
      deleteOldVersions(getFile(application.getVersion()));
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn(
          "cannot save the application's code in {}, so the next version may replay recent events with its own code: {}",
          temporary,
          exception.toString());
      Files.deleteIfExists(temporary);
    }
    new DirectoryOperations(directory, false).syncDirectory();
  }

  @Override
  public @Nullable Application findVersion(String version) {
    return loadedVersions.computeIfAbsent(version, this::loadVersion).orElse(null);
  }

  /** A ServiceLoader takes its providers from the context class loader. */
  @Override
  public void runTask(Application application, Runnable task) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(application.getClass().getClassLoader());
    try {
      task.run();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  private Path getFile(String version) {
    return directory.resolve(
        FILE_PREFIX
            + UUID.nameUUIDFromBytes(version.getBytes(StandardCharsets.UTF_8))
            + FILE_SUFFIX);
  }

  private void writeJar(Path file, String className, List<Path> locations) throws IOException {
    try (FileChannel channel =
            PrivateFiles.openForWriting(file, StandardOpenOption.TRUNCATE_EXISTING);
        ZipOutputStream output =
            new ZipOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)))) {
      output.setLevel(Deflater.BEST_SPEED);
      output.putNextEntry(new ZipEntry(CLASS_NAME_ENTRY));
      output.write(className.getBytes(StandardCharsets.UTF_8));
      Set<String> names = new HashSet<>(Set.of(CLASS_NAME_ENTRY));
      Map<String, String> services = new TreeMap<>();
      for (Path location : locations) {
        if (Files.isDirectory(location)) {
          // A class path entry such as the working directory can contain the node's data.
          Path root = location.toRealPath();
          copyEntries(
              root,
              directory.toRealPath().startsWith(root) ? ".class" : "",
              names,
              services,
              output);
        } else {
          try (FileSystem jar = FileSystems.newFileSystem(location)) {
            copyEntries(jar.getPath("/"), "", names, services, output);
          }
        }
      }
      for (Map.Entry<String, String> service : services.entrySet()) {
        output.putNextEntry(new ZipEntry(service.getKey()));
        output.write(service.getValue().getBytes(StandardCharsets.UTF_8));
      }
      output.finish();
      output.flush();
      channel.force(false);
    }
  }

  /**
   * Copies the files that end with {@code suffix} and are not in {@code names}, and adds them to
   * it. Provider lists are appended to {@code services}, since a ServiceLoader reads every jar's.
   */
  private static void copyEntries(
      Path root,
      String suffix,
      Set<String> names,
      Map<String, String> services,
      ZipOutputStream output)
      throws IOException {
    for (Path file : listReadableFiles(root)) {
      String name = root.relativize(file).toString().replace(File.separatorChar, '/');
      if (name.startsWith(SERVICES_PREFIX)) {
        String providers = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        services.merge(name, providers + "\n", String::concat);
      } else if (name.endsWith(suffix)
          && !SIGNATURE_ENTRY.matcher(name).matches()
          && names.add(name)) {
        output.putNextEntry(new ZipEntry(name));
        Files.copy(file, output);
      }
    }
  }

  /** Skips unreadable directories, from which the JVM cannot have loaded code. */
  private static List<Path> listReadableFiles(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (Files.isRegularFile(file) && Files.isReadable(file)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException exception) {
            LOGGER.warn("the application's archive omits {}: {}", file, exception.toString());
            return FileVisitResult.CONTINUE;
          }
        });
    return files;
  }

  private void deleteOldVersions(Path currentFile) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(
            directory, FILE_PREFIX + "????????-????-????-????-????????????" + FILE_SUFFIX)) {
      paths.forEach(files::add);
    }
    files.remove(currentFile);
    files.sort(Comparator.comparingLong(file -> file.toFile().lastModified()));
    while (files.size() >= MAX_VERSION_COUNT) {
      Files.delete(files.removeFirst());
    }
  }

  private Optional<Application> loadVersion(String version) {
    Path file = getFile(version);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    try {
      String className = verifyJar(file);
      Class<?> nodeClass = savedClass;
      ArchiveClassLoader loader =
          new ArchiveClassLoader(
              file.toUri().toURL(),
              (nodeClass == null ? Application.class : nodeClass).getClassLoader());
      Class<? extends Application> type = loader.loadClass(className).asSubclass(Application.class);
      if (nodeClass != null) {
        loader.setReplacedLocations(
            CodeLocations.listLocations(nodeClass, CodeLocations.overridesVersion(type)));
      }
      thread.setContextClassLoader(loader);
      Application application = type.getConstructor().newInstance();
      if (!application.getVersion().equals(version)) {
        throw new IOException("it has version " + application.getVersion());
      }
      Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
      LOGGER.info("applying the entries of application version {} with {}", version, file);
      return Optional.of(application);
    } catch (Throwable failure) {
      // A static initializer can throw any Error.
      LOGGER.warn("cannot load application version {} from {}", version, file, failure);
      return Optional.empty();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  /**
   * Checks each entry's CRC, which a class loader does not, and returns the application's class.
   */
  private static String verifyJar(Path file) throws IOException {
    String className = "";
    try (ZipInputStream input =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        if (entry.getName().equals(CLASS_NAME_ENTRY)) {
          className = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
      }
    }
    return className;
  }
}
