#!/usr/bin/env bash
# scripts/android-native.sh ABI: builds the native library for Android 7 or later, as target/android/jni/ABI/libswarmcast_ffi.so.
# `scripts/setup.sh android` installs what it needs. No distribution packages Google's NDK, so it does without. See journal 4850.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

case ${1:-} in
armeabi-v7a) target=armv7-linux-androideabi musl=(-target arm-linux-musleabi -mcpu=cortex_a7) ;;
arm64-v8a) target=aarch64-linux-android musl=(-target aarch64-linux-musl) ;;
x86_64) target=x86_64-linux-android musl=(-target x86_64-linux-musl) ;;
*) echo "error: name an ABI: armeabi-v7a, arm64-v8a or x86_64" >&2 && exit 1 ;;
esac
platform=--target=${target/armv7/armv7a}24
folder=$PWD/target/android/$1
system=$folder/system
mkdir -p "$system"

# Stand-ins for the system's libraries, with only the symbols that Android is known to have. Any other fails the link.
for library in c m dl log; do
    sed -n "s/^lib$library //p" bindings/android/system-symbols.txt | xargs -rn1 printf 'char %s;\n' |
        clang "$platform" -w -fno-builtin -fuse-ld=lld -shared -nostdlib -Wl,-soname,lib$library.so -xc - -o "$system/lib$library.so"
done
# The C in ring and BLAKE3 needs no more of the system's headers than this.
echo '#define assert(x) ((void)0)' >"$system/assert.h"
printf '#include <stddef.h>\nvoid *memcpy(void *, const void *, size_t);\nvoid *memset(void *, int, size_t);\n' >"$system/string.h"

# Android has no unwinder before release 11. Zig has LLVM's as source, and musl's headers to compile it by.
if [[ ! -s $system/libunwind.a ]]; then
    zig=$(target/tools/bin/python -c 'import ziglang; print(ziglang.__path__[0])')
    for file in libunwind.cpp Unwind-EHABI.cpp UnwindLevel1.c UnwindLevel1-gcc-ext.c UnwindRegisters{Save,Restore}.S; do
        "$zig/zig" cc "${musl[@]}" -O2 -fPIC -funwind-tables -fno-exceptions -fno-rtti -fno-stack-protector -nostdinc++ -w \
            -DNDEBUG -D__errno_location=__errno -D_LIBUNWIND_IS_NATIVE_ONLY -D_LIBUNWIND_HAS_NO_THREADS -D_LIBUNWIND_HIDE_SYMBOLS \
            -I"$zig/lib/libunwind/include" -c "$zig/lib/libunwind/src/$file" -o "$system/$file.o"
    done
    llvm-ar rc "$system/libunwind.a" "$system"/*.o
fi

key=${target//-/_}
# Devices with Android 15 may have pages of 16 kB.
link=("$platform" -fuse-ld=lld -nostdlib -Wl,-z,defs,-z,max-page-size=16384,-soname,libswarmcast_ffi.so)
env "CC_$key=clang" "AR_$key=llvm-ar" "CARGO_TARGET_${key^^}_LINKER=clang" \
    "CFLAGS_$key=$platform -ffreestanding -nostdlibinc -isystem $system -DRING_CORE_NOSTDLIBINC=1 -DNDEBUG" \
    "CARGO_TARGET_${key^^}_RUSTFLAGS=${link[*]/#/-Clink-arg=} -L$system" \
    scripts/cross.sh $target --quiet --profile=dist --target-dir="$folder" --package swarmcast-ffi
install -Dm644 "$folder/$target/dist/libswarmcast_ffi.so" -t "target/android/jni/$1"
