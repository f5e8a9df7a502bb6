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
                    f"-DPython_EXECUTABLE={sys.executable}"], check=True)
    subprocess.run(["cmake", "--build", folder, "--target", "gridcast_python", "gridcast_command"],
                   check=True)


def _install(build, root):
    """Returns the files of the package, with the library beside them, and the command."""
    subprocess.run(["cmake", "--install", build, "--prefix", root, "--strip", "--component", "pip"],
                   check=True)
    files = {f"gridcast/{file.name}": file for file in root.glob("lib/python3/*/gridcast/*")}
    files.update((f"gridcast/{file.name}", file) for file in root.glob("**/libgridcast.so.?"))
    return files, root / "bin/gridcast"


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
        files, command = _install(build, pathlib.Path(scratch, "root"))
        files[f"gridcast-{version}.data/scripts/gridcast"] = command
        contents = {path: file.read_bytes() for path, file in files.items()}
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
            entry.external_attr = (0o100755 if "/scripts/" in path else 0o100644) << 16
            wheel.writestr(entry, data, zipfile.ZIP_DEFLATED)
    return name
