package io.tieline.server.disk;

import io.tieline.api.Application;
import java.net.URL;
import java.net.URLClassLoader;
import org.jspecify.annotations.Nullable;

/** Prefers an archived jar to the class path, which has another version of the same classes. */
final class ArchiveClassLoader extends URLClassLoader {
  private static final String API_PREFIX = Application.class.getPackageName() + ".";

  ArchiveClassLoader(URL jar) {
    super(new URL[] {jar}, Application.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX) || findResource(name.replace('.', '/') + ".class") == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL archived = findResource(name);
    return archived == null ? super.getResource(name) : archived;
  }
}
