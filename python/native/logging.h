#pragma once

#include <array>

#include "base/ids.h"
#include "chainps/log.h"
#include "gil.h"

namespace chainps {

/// Uses the C API, because the interpreter's finalization may end this thread at any point: see acquire_gil_or_block().
inline void write_to_python_logger(LogLevel level, std::string_view message) {
  static constexpr std::array kMethodNames = {"info", "warning", "error"};
  acquire_gil_or_block([&] {
    const PyGILState_STATE gil_state = PyGILState_Ensure();
    PyObject* logging = PyImport_ImportModule("logging");
    PyObject* logger = PyObject_CallMethod(logging, "getLogger", "s", "chainps");
    PyObject* text = PyUnicode_DecodeUTF8(message.data(), static_cast<Py_ssize_t>(message.size()), "replace");
    PyObject* result = PyObject_CallMethod(logger, kMethodNames.at(to_underlying(level)), "O", text);
    if (result == nullptr) PyErr_WriteUnraisable(logger);
    for (PyObject* object : {result, text, logger, logging}) Py_XDECREF(object);
    PyGILState_Release(gil_state);
  });
}

/// Sends the log to `logging.getLogger("chainps")` until the interpreter exits.
inline void connect_python_logging() {
  set_log_callback(write_to_python_logger);
  pybind11::module_::import("logging");  // Its exit handler, which closes the handlers, must run after this one.
  pybind11::module_::import("atexit").attr("register")(pybind11::cpp_function([] {
    const GilRelease release;
    const bool was_flushed = flush_log();
    set_log_callback({});
    if (was_flushed) flush_log();
  }));
}

}  // namespace chainps
