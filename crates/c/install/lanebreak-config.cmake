# Gives the targets lanebreak::lanebreak, which is shared, and lanebreak::static.
if(NOT TARGET lanebreak::lanebreak)
  get_filename_component(lanebreak_PREFIX "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)
  add_library(lanebreak::lanebreak SHARED IMPORTED)
  set_target_properties(lanebreak::lanebreak PROPERTIES IMPORTED_LOCATION "${lanebreak_PREFIX}/lib/liblanebreak.so")
  add_library(lanebreak::static STATIC IMPORTED)
  set_target_properties(lanebreak::static PROPERTIES
    IMPORTED_LOCATION "${lanebreak_PREFIX}/lib/liblanebreak.a" INTERFACE_LINK_LIBRARIES "pthread;dl;m")
  set_target_properties(lanebreak::lanebreak lanebreak::static PROPERTIES
    INTERFACE_INCLUDE_DIRECTORIES "${lanebreak_PREFIX}/include")
endif()
