"""qt.py BINDING URL: opens URL in the Chromium inside a Qt WebEngine, and prints the page's console."""

import importlib
import sys

binding, url = sys.argv[1:]
core, widgets, web = (importlib.import_module(f"{binding}.Qt{it}") for it in ("Core", "Widgets", "WebEngineWidgets"))
Base = getattr(web, "QWebEnginePage", None) or importlib.import_module(f"{binding}.QtWebEngineCore").QWebEnginePage


def say(_page, _level, text, *_):
    print(text, file=sys.stderr, flush=True)


Page = type("Page", (Base,), {"javaScriptConsoleMessage": say})

app = widgets.QApplication(["qt"])
view = web.QWebEngineView()
page = Page(view)
view.setPage(page)
view.resize(640, 480)
view.load(core.QUrl(url))
view.show()
(getattr(app, "exec", None) or app.exec_)()
