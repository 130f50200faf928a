# What `cmake --install` installs, and the Debian package that `cpack` makes of it.
include(GNUInstallDirs)

install(TARGETS tidewave tidewave-tools)
install(DIRECTORY monitoring scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/tidewave)
install(PROGRAMS packaging/prepare-floating-addresses DESTINATION ${CMAKE_INSTALL_DATADIR}/tidewave)
install(DIRECTORY docs journal DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES tests/outside/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/tests/outside)
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
# The notices of what is compiled into the programs. Shared libraries bring their own.
foreach(package libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libprotozero-dev libspdlog-dev
    libtomlplusplus-dev nlohmann-json3-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/notices RENAME ${package})
endforeach()
install(FILES node_modules/hls.js/LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR}/notices RENAME hls.js)
install(FILES src/net/assets/60-tidewave.conf DESTINATION lib/sysctl.d)

# The units name the program by its path, which is known only at installation.
foreach(role origin shield edge router)
  set(storage "")
  if(role STREQUAL shield OR role STREQUAL edge)
    set(storage "CacheDirectory=tidewave")
  endif()
  set(capabilities CAP_NET_BIND_SERVICE)
  if(role STREQUAL edge)
    # For the XDP program and the direct transport. Without the latter, the edge gives them up before it opens a port.
    string(APPEND capabilities " CAP_BPF CAP_PERFMON CAP_NET_ADMIN CAP_NET_RAW")
  endif()
  set(unit ${PROJECT_BINARY_DIR}/tidewave-${role}@.service)
  install(CODE "
    set(role ${role})
    set(storage \"${storage}\")
    set(capabilities \"${capabilities}\")
    set(prefix \"\${CMAKE_INSTALL_PREFIX}\")
    configure_file(\"${CMAKE_CURRENT_LIST_DIR}/tidewave-role@.service.in\" \"${unit}\" @ONLY)")
  install(FILES ${unit} DESTINATION lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Tidewave maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Live HLS delivery through origins, shields and edges")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Carries a live event from the packager to every viewer while machines fail.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, procps")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ffmpeg)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "keepalived, nftables, curl")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_LIST_DIR}/debian/postinst ${CMAKE_CURRENT_LIST_DIR}/debian/prerm)
include(CPack)
