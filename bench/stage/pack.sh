#!/bin/bash
# Make a folder from which machines with no package registry can run the benchmarks: pack.sh [FOLDER]
# Run it from the checkout's root, with the Python that the machines have. Start them with FOLDER/product/python.
# Dependencies are kept from one call to the next, since they are large and seldom change.
set -euo pipefail
folder=$(realpath -m "${1:-.vendor}")
python=$(python -c 'import os, sys; print(os.path.realpath(sys.executable))')
install() { python -m pip install --quiet --disable-pip-version-check --quiet --no-compile --target "$@"; }
# Copying may change files' times, so compiled files must not depend on them.
compile() { "$python" -m compileall -q -j 0 --invalidation-mode unchecked-hash "$1" > /dev/null || true; }

wanted=$(python -c 'import tomllib; print(*tomllib.load(open("pyproject.toml", "rb"))["project"]["dependencies"], "numba")')
if [ "$wanted" != "$(cat "$folder/deps/wanted" 2> /dev/null)" ]; then
    rm -rf "$folder/deps"
    # shellcheck disable=SC2086
    install "$folder/deps" $wanted
    find "$folder/deps" -depth -type d -name tests -exec rm -rf {} +
    compile "$folder/deps"
    if etcd=$(command -v etcd); then mkdir -p "$folder/deps/bin" && cp "$etcd" "$folder/deps/bin"; fi
    echo "$wanted" > "$folder/deps/wanted"
fi

rm -rf "$folder/product"
install "$folder/product" --no-deps .
compile "$folder/product"
cat > "$folder/product/python" <<END
#!/bin/bash
# Numba's cache holds only for one kind of processor, and for sources with the same times. So fix both, in a copy.
here=\$(dirname "\$(realpath "\$0")")
copy=\$(mktemp -d)
cp -r "\$here/saltmarsh" "\$copy" && find "\$copy" -name '*.py' -exec touch -d @1000000000 {} +
export NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES= OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
export PYTHONPATH=\$copy:\$here:\$here/../deps PATH=\$here/../deps/bin:\$PATH
exec "$python" "\$@"
END
chmod +x "$folder/product/python"
"$folder/product/python" - "$folder/product" <<'END'
import shutil, sys
from pathlib import Path
import saltmarsh
from livesteer import Region

def reset(boundary):
    boundary.model.reset(Region.parse(boundary.domain))

saltmarsh.launch(saltmarsh.Options(ranks=2, patches=64, steps=8, witness=True, steering=False))
saltmarsh.run(saltmarsh.Options(patches=64, steps=1, steering=False), reset)
shutil.copytree(Path(saltmarsh.__file__).parent, Path(sys.argv[1], "saltmarsh"), dirs_exist_ok=True)
shutil.rmtree(Path(saltmarsh.__file__).parents[1])
END
du -sh "$folder"/*
