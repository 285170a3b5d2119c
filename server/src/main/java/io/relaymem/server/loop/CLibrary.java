package io.relaymem.server.loop;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Access to the system calls that neither the JDK nor Netty offers. */
public final class CLibrary {
    private CLibrary() {}

    @SuppressWarnings("restricted")
    public static MethodHandle linkFunction(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
