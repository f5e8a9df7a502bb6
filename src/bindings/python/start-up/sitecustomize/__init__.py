"""Python imports this as it starts, if this folder is on PYTHONPATH. It then runs the one that it has hidden."""
import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader

import _gridcast_start  # noqa: F401


def _run_the_hidden_one() -> None:
    own = os.path.dirname(os.path.abspath(__file__))
    if os.path.isfile(own + ".py"):
        return SourceFileLoader(__name__, own + ".py").exec_module(sys.modules[__name__])
    folders = [os.path.abspath(folder) for folder in sys.path]
    later = folders[folders.index(os.path.dirname(own)) + 1:]
    spec = PathFinder.find_spec(__name__, [folder for folder in later if folder != os.path.dirname(own)])
    if spec is not None and spec.loader is not None:
        sys.modules[__name__] = module = type(sys)(__name__)
        vars(module).update(__file__=spec.origin, __spec__=spec, __loader__=spec.loader)
        if spec.submodule_search_locations is not None:
            module.__path__ = spec.submodule_search_locations
        spec.loader.exec_module(module)


_run_the_hidden_one()
