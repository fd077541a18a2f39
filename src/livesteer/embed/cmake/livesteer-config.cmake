# find_package(livesteer) gives these targets:
#   livesteer::livesteer     for C and C++
#   livesteer::fortran       the module livesteer, if the project has Fortran
#   livesteer::fortran_mpi   that and the module livesteer_mpi, if find_package(MPI) came first and found Fortran's

function(_livesteer_config option result)
  execute_process(COMMAND "${LIVESTEER_PROGRAM}" config ${option}
                  OUTPUT_VARIABLE words ERROR_VARIABLE problem RESULT_VARIABLE failed)
  if(failed)
    message(FATAL_ERROR "livesteer config ${option} failed: ${problem}")
  endif()
  separate_arguments(words UNIX_COMMAND "${words}")
  set(${result} "${words}" PARENT_SCOPE)
endfunction()

function(_livesteer_fortran name source)
  if(TARGET livesteer_${name})
    return()
  endif()
  set(modules "${CMAKE_CURRENT_BINARY_DIR}/livesteer_modules")
  add_library(livesteer_${name} STATIC EXCLUDE_FROM_ALL "${source}")
  set_target_properties(livesteer_${name} PROPERTIES Fortran_MODULE_DIRECTORY "${modules}" POSITION_INDEPENDENT_CODE ON)
  target_include_directories(livesteer_${name} PUBLIC "${modules}")
  target_link_libraries(livesteer_${name} PUBLIC ${ARGN})
  add_library(livesteer::${name} ALIAS livesteer_${name})
endfunction()

if(EXISTS "${CMAKE_CURRENT_LIST_DIR}/system-flags.txt") # `livesteer config --install` has built the library here.
  get_filename_component(_livesteer_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)
  file(READ "${CMAKE_CURRENT_LIST_DIR}/system-flags.txt" _livesteer_libs)
  separate_arguments(_livesteer_libs UNIX_COMMAND "${_livesteer_libs}")
  list(PREPEND _livesteer_libs "${_livesteer_prefix}/lib/liblivesteer.a")
  set(_livesteer_include "${_livesteer_prefix}/include")
  set(_livesteer_sources "${_livesteer_include}")
else()
  # The program is beside the environment's lib/ or share/, in which this file is installed.
  find_program(LIVESTEER_PROGRAM livesteer
               HINTS "${CMAKE_CURRENT_LIST_DIR}/../../../../../../bin" "${CMAKE_CURRENT_LIST_DIR}/../../../bin")
  if(NOT LIVESTEER_PROGRAM)
    set(livesteer_FOUND FALSE)
    set(livesteer_NOT_FOUND_MESSAGE "The program livesteer is not on the PATH. Set LIVESTEER_PROGRAM to it.")
    return()
  endif()
  _livesteer_config(--cflags _livesteer_include)
  _livesteer_config(--libs _livesteer_libs)
  list(TRANSFORM _livesteer_include REPLACE "^-I" "")
  set(_livesteer_sources "${_livesteer_include}/../fortran")
endif()

if(NOT TARGET livesteer::livesteer)
  add_library(livesteer::livesteer INTERFACE IMPORTED)
  target_include_directories(livesteer::livesteer INTERFACE ${_livesteer_include})
  target_link_libraries(livesteer::livesteer INTERFACE ${_livesteer_libs})
endif()

if(CMAKE_Fortran_COMPILER_LOADED)
  _livesteer_fortran(fortran "${_livesteer_sources}/livesteer.f90" livesteer::livesteer)
  if(TARGET MPI::MPI_Fortran)
    _livesteer_fortran(fortran_mpi "${_livesteer_sources}/livesteer_mpi.f90" livesteer::fortran MPI::MPI_Fortran)
  endif()
endif()
