"""Builds a wheel for pip (PEP 517) with CMake alone, so that pip needs no network for it."""
import base64
import hashlib
import os
import pathlib
import re
import subprocess
import sys
import sysconfig
import tempfile
import zipfile


def _build(folder):
    subprocess.run(["cmake", "-S", ".", "-B", folder, "-G", "Ninja", "-DGRIDCAST_TESTS=OFF",
                    "-DCMAKE_INSTALL_LIBDIR=lib", f"-DPython_EXECUTABLE={sys.executable}"], check=True)
    subprocess.run(["cmake", "--build", folder], check=True)


def _install(build: str, root: pathlib.Path, data: str) -> dict[str, bytes]:
    """Returns the wheel's files: the package, and the rest of an install, for pip's own prefix."""
    subprocess.run(["cmake", "--install", build, "--prefix", root, "--strip"], check=True)
    (root / "lib/python3/dist-packages/sitecustomize/__init__.py").unlink()  # The .pth file does its job.
    # A wheel holds no links. The library keeps the name that is loaded, and linker scripts the rest.
    loaded, = root.glob("**/libgridcast.so.?")
    library = loaded.read_bytes()
    for name in list(loaded.parent.glob("libgridcast.so*")):
        name.unlink()
        name.write_bytes(library if name == loaded else f"INPUT({loaded.name})\n".encode())
    places = {"lib/python3/dist-packages/": "", "bin/": f"{data}/scripts/", "": f"{data}/data/"}
    contents = {f"gridcast/{loaded.name}": library}  # `pip --target` leaves lib/ out.
    for file in filter(pathlib.Path.is_file, sorted(root.rglob("*"))):
        path = file.relative_to(root).as_posix()
        folder = next(filter(path.startswith, places))
        contents[places[folder] + path.removeprefix(folder)] = file.read_bytes()
    return contents


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    """`--config-settings build=FOLDER` packs a finished build, made for the same Python."""
    version = re.search(r"gridcast VERSION (\S+)", pathlib.Path("CMakeLists.txt").read_text())[1]
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python}-{python}-{re.sub('[-.]', '_', sysconfig.get_platform())}"
    name, info = f"gridcast-{version}-{tag}.whl", f"gridcast-{version}.dist-info"
    with tempfile.TemporaryDirectory() as scratch:
        build = (config_settings or {}).get("build")
        if build is None:
            _build(build := os.path.join(scratch, "build"))
        contents = _install(build, pathlib.Path(scratch, "root"), f"gridcast-{version}.data")
    contents[f"{info}/METADATA"] = (
        f"Metadata-Version: 2.1\nName: gridcast\nVersion: {version}\nRequires-Dist: numpy\n").encode()
    contents[f"{info}/WHEEL"] = f"Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: {tag}\n".encode()
    record = ""
    for path, data in contents.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()
        record += f"{path},sha256={digest},{len(data)}\n"
    contents[f"{info}/RECORD"] = f"{record}{info}/RECORD,,\n".encode()
    with zipfile.ZipFile(os.path.join(wheel_directory, name), "w") as wheel:
        for path, data in contents.items():
            entry = zipfile.ZipInfo(path)
            runs = "/scripts/" in path or path.endswith((".sbatch", "/gridcast-pmix"))
            entry.external_attr = (0o100755 if runs else 0o100644) << 16
            wheel.writestr(entry, data, zipfile.ZIP_DEFLATED)
    return name
