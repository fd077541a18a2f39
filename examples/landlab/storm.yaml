# Rain on a slope, in Landlab's OverlandFlow. It needs no code:
#     livesteer bmi --pace 0.05 landlab.bmi.components:OverlandFlowBMI examples/landlab/storm.yaml
overland_flow: {steep_slopes: true, rainfall_intensity: 1.0e-5}
clock: {start: 0.0, stop: 100000.0, step: 1.0}
grid:
  RasterModelGrid:
    - [40, 60]
    - xy_spacing: [10.0, 10.0]
    - fields:
        node:
          topographic__elevation: {plane: [{point: [0, 0, 0]}, {normal: [-0.002, 0, 1]}]}
          surface_water__depth: {constant: [{value: 0.001}]}
