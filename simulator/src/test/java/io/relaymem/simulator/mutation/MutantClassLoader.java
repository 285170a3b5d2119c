package io.relaymem.simulator.mutation;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Defines the project's classes anew, taking a mutant's in place of the originals. Libraries are shared. */
final class MutantClassLoader extends ClassLoader {
    private final Path mutantDirectory;

    MutantClassLoader(Path mutantDirectory) {
        super(MutantClassLoader.class.getClassLoader());
        this.mutantDirectory = mutantDirectory;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.relaymem.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String resource = name.replace('.', '/') + ".class";
        Path mutant = mutantDirectory.resolve(resource);
        try (InputStream input = Files.exists(mutant)
                ? Files.newInputStream(mutant)
                : getParent().getResourceAsStream(resource)) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException error) {
            throw new ClassNotFoundException(name, error);
        }
    }
}
