/* The functions of cells.c, cell_index.c and cell_values.c, for module.c. */
#include "kernels.h"

#define CELL_FUNCTIONS(each)                                                                                           \
    each(blend) each(centre_cells) each(index_cells) each(key_cells) each(locate) each(round_values)                   \
        each(resample_cells) each(share_corners) each(sift_centres) each(sum_edges) each(survey_cells)                 \
            each(take_rows) each(weigh_cells)

#define DECLARED(name) PyObject *py_##name(PyObject *module, PyObject *args);
CELL_FUNCTIONS(DECLARED)
