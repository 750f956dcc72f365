package io.tieline.engine.sequence;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads copies of this package's classes that count their backward branches, a measure of work
 * without a clock.
 */
public final class IterationCounter extends ClassLoader {
  private static final AtomicLong COUNT = new AtomicLong();

  IterationCounter() {
    super(IterationCounter.class.getClassLoader());
  }

  public static void countIteration() {
    COUNT.incrementAndGet();
  }

  public static long getCount() {
    return COUNT.get();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(IterationCounter.class.getPackageName())
        || name.equals(IterationCounter.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input =
        Objects.requireNonNull(getResourceAsStream(name.replace('.', '/') + ".class"))) {
      ClassFile format = ClassFile.of();
      byte[] bytes =
          format.transformClass(
              format.parse(input.readAllBytes()),
              ClassTransform.transformingMethodBodies(
                  CodeTransform.ofStateful(IterationCounter::createTransform)));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  private static CodeTransform createTransform() {
    Set<Label> earlierLabels = new HashSet<>();
    return (code, element) -> {
      if (element instanceof LabelTarget target) {
        earlierLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && earlierLabels.contains(branch.target())) {
        code.invokestatic(
            ClassDesc.of(IterationCounter.class.getName()),
            "countIteration",
            ConstantDescs.MTD_void);
      }
      code.with(element);
    };
  }
}
