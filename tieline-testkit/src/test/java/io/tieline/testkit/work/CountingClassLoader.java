package io.tieline.testkit.work;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Set;

/**
 * Loads a second copy of Tieline, in which each method call and loop iteration of the product calls
 * {@link StepCounter#countStep}.
 */
final class CountingClassLoader extends ClassLoader {
  private static final ClassDesc COUNTER = ClassDesc.of(StepCounter.class.getName());

  private final ClassFile classFile =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(getParent()).cached()));

  CountingClassLoader() {
    super(CountingClassLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.tieline.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = input.readAllBytes();
      if (!name.startsWith("io.tieline.testkit.")) {
        bytes =
            classFile.transformClass(
                classFile.parse(bytes),
                ClassTransform.transformingMethodBodies(
                    CodeTransform.ofStateful(CountingTransform::new)));
      }
      return defineClass(
          name, bytes, 0, bytes.length, getParent().loadClass(name).getProtectionDomain());
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  private static final class CountingTransform implements CodeTransform {
    private final Set<Label> earlierLabels = new HashSet<>();

    @Override
    public void atStart(CodeBuilder code) {
      addCall(code);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof LabelTarget target) {
        earlierLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && earlierLabels.contains(branch.target())) {
        addCall(code);
      }
      code.with(element);
    }

    private static void addCall(CodeBuilder code) {
      code.invokestatic(COUNTER, "countStep", ConstantDescs.MTD_void);
    }
  }
}
