module zephra.example/zephra

go 1.26.8
