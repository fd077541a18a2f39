"""The helpers that tests/export/test_amr.py shares with other tests."""

from vtkmodules.vtkIOHDF import vtkHDFReader


def vtk_images(path):
    reader = vtkHDFReader()
    reader.SetFileName(str(path))
    reader.Update()
    amr = reader.GetOutputDataObject(0)
    levels = range(amr.GetNumberOfLevels())
    return [amr.GetDataSetAsImageData(level, at) for level in levels for at in range(amr.GetNumberOfBlocks(level))]
