# Copies the file FROM to TO, with the text FIND replaced by PUT. Run by bugs.cmake.
file(READ ${FROM} text)
string(FIND "${text}" "${FIND}" at)
if(at EQUAL -1)
  message(FATAL_ERROR "${FROM} no longer has \"${FIND}\". Plant the bug anew in tests/sim/planted/bugs.cmake.")
endif()
string(REPLACE "${FIND}" "${PUT}" text "${text}")
file(WRITE ${TO} "${text}")
