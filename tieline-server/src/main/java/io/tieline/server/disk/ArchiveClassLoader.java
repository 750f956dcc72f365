package io.tieline.server.disk;

import io.tieline.api.Application;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prefers an archived jar to the class path, which has another version of the same classes. */
final class ArchiveClassLoader extends URLClassLoader {
  private static final String API_PREFIX = Application.class.getPackageName() + ".";
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveClassLoader.class);

  private final AtomicBoolean fallbackLogged = new AtomicBoolean();
  private volatile List<Path> replacedLocations = List.of();

  ArchiveClassLoader(URL jar, ClassLoader parent) {
    super(new URL[] {jar}, parent);
  }

  /** Sets the class path entries that the archived jar replaces. Their resources are hidden. */
  void setReplacedLocations(List<Path> locations) {
    replacedLocations = locations;
  }

  private boolean isReplaced(@Nullable URL resource) {
    return resource != null && CodeLocations.containsResource(replacedLocations, resource);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX)) {
      return super.loadClass(name, resolve);
    }
    String fileName = name.replace('.', '/') + ".class";
    if (findResource(fileName) == null) {
      if (isReplaced(getParent().getResource(fileName)) && !fallbackLogged.getAndSet(true)) {
        LOGGER.warn("{} lacks class {}, and uses that of the node's version", getURLs()[0], name);
      }
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    return resources(name).findFirst().orElse(null);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> resources = Collections.list(findResources(name));
    Collections.list(getParent().getResources(name)).stream()
        .filter(resource -> !isReplaced(resource))
        .forEach(resources::add);
    return Collections.enumeration(resources);
  }
}
